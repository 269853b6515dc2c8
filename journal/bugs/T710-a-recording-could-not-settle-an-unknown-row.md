# T710. A row that was once unknown could not be settled from a recording

**State:** fixed

**Found by.** A tester of setting up and directing an exercise, on real processes.

**How it showed.** A plain start reported a row as `unknown`. A start with `--recording` then did not look for it.

**Cause.** The player passed over every row with a fate.

**Fix.** With a recording, each unknown row of this world is looked up again, and the rows that it had skipped wait for it. It is never sent again, since the director may have added it under a new number: if it had no effect, it is `rejected`.
The manual said "Servers keep blocks for about two minutes of the exercise", and now says that they keep at least that.

**Tests.** `an_answer_that_the_servers_have_dropped_is_found_in_a_recording_and_never_guessed`.

**Attacked.** The skipped rows could then undo those with which the director had replaced them. They now stay skipped if another row has commanded the entity. The tester agreed to the manual's new words.
A second tester found that boarding the entity did not count. It does now.
