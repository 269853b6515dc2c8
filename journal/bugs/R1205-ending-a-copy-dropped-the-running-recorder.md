# R1205. Ending a copy dropped the running recorder

**State:** fixed

**Found by.** Trials of [named recorders](../named-recorders.md), on real processes.

**How it showed.** `baton record clone --until` on a copy of a folder gave up the name. The original ended with an error, and the world had no recorder until the agencies named it again.

**Cause.** A copy is the same recorder, and gives the name up at its end.

**Fix.** It leaves the name alone if the council has a receipt for ticks that it lacks. A copy that has caught up with the last receipt cannot tell, and still ends the recording for both, as the manual says.

**Tests.** `ending_an_old_copy_leaves_the_name_to_the_recorder_that_has_gone_on`.
