# G1041. A step of one tick took no report

**State:** fixed

**Found by.** A tester of the fix of G902, on real processes.

**How it showed.** A report with no tick, sent once `baton clock step 1` was agreed, missed the step and was refused as `paused`. It came with the fix of G902.

**Cause.** The row got the first tick of the new run, and waited until that was certified. By then the step was over.

**Fix.** If the new run has at most 20 ticks, such a row counts as dated ahead, and does not wait.

**Not taken.** No row of a run's first tick would wait. But if an outage came before that tick was certified, the old row would tie with one from the next resume. That is now possible only when the outage falls on the first tick of a short step.

**Test.** `a_step_of_one_tick_takes_a_row_that_came_before_it`, which was seen to fail without the fix. The tester's case passes.
