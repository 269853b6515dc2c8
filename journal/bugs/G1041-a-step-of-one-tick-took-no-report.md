# G1041. A step of one tick took no report

**State:** open

**Found by.** A tester of the fix of G902, on real processes.

**How it showed.** A report with no tick, sent once `baton clock step 1` was agreed, missed the step and was refused as `paused`. It came with the fix of G902.

**Cause.** The row got the first tick of the new run, and waited until that was certified. By then the step was over.

**Withdrawn.** In a run of at most 20 ticks, such a row counted as dated ahead, and did not wait. A tester showed that this was worse: the row was answered within the step's first tick, so the key's next row
tied with it and was `superseded`, with no error. Limiting it to steps of one tick would not cure that. Without it the row is refused, and nothing is lost.

**G902's fix stays,** since the bug that it cured undid confirmed reports.

**Test.** `a_step_of_one_tick_takes_a_row_that_came_before_it`, which is expected to fail.
The tester's case of the tie passes on real processes since the withdrawal.
