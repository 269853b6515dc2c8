# O81. A report counts as applied when another from its tick is

**State:** fixed

**Found by.** The witness, in seed 97202, which named promise 72.

**How it showed.** In an outage, two requests gave one key different places for the same tick. The first timed out. After the resume its place took effect, and the second was counted as `applied`, and not as `superseded`.
Only the count is wrong, since either report may win.

**Cause.** The second row waits behind the first's statement. When a newer report displaces that, `Wishes::add` (`client/src/reporting/wishes.rs`) puts the first row behind the second.
The foremost row of that tick is then counted as applied. A first guess blamed the timeout, and a test of that passed.

**Fix.** The client notes which of its caller's rows it sent, and only that one can count as applied.

**Tests.** `of_two_reports_from_one_tick_the_one_that_took_effect_counts_as_applied`.
