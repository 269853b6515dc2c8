# T716. A row that was ticked under `On cue` played by itself

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** The column was listed as unused, and the row played at its time.

**Cause.** A column like `cue` was refused only for the words that `cue` itself takes.

**Fix.** It is refused for any mark or word but no. A time under `Due` is none.

**Tests.** `a_row_waits_or_is_refused_if_the_name_of_its_cue_is_elsewhere_or_lost`.
