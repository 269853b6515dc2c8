# R88. A region that is further ahead than it keeps blocks leaves a command's outcome unknown

**State:** open

**How it showed.** In seed 3000000000077, on one build, the commander was told that a region keeps nothing from before some tick. That was first put down to the rests that it gives replicas.
But its log shows that it was not reading the region when those ticks went. The region had run to tick 186, past a pause at 105, and kept 35 ticks. After the resume, a new command was aimed at tick 111.

**Cause.** A client reads a region from the tick at which its list is aimed, by the clock. If those blocks are gone, it cannot tell that they were made before it sent the list. So it says, truly, that the outcome is unknown.
Later commands are aimed at ticks that are kept. With the default `keep_ticks`, a group must have run two minutes past a pause.

**Fix.** None. The client's clock proves nothing, since it may have missed a change of speed. Only word from before the list was signed could tell the two cases apart, so the client would have to ask every region how far it is before each first command to it.
That round trip would delay ordinary commands in every world, to improve a rare answer that is not wrong.

**Cost.** None.

**Tests.** `a_command_is_answered_by_a_region_that_is_further_ahead_than_it_keeps_blocks` is expected to fail.
