# R721. A recorder that died before the first tick was never warned of

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** No call of `baton status` warned. Run again, it exited with 0, and had ticks 4477 to 7253.

**Cause.** It told the servers only of regions that had a block.

**Fix.** The tick of the checkpoint that it holds is its place until then, for the servers and in `recorder.place`.

**Tests.** `a_recorder_that_stops_before_the_first_tick_is_warned_of`.
