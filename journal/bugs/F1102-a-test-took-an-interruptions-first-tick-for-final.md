# F1102. A test took the first tick that an interruption named for its last

**State:** fixed, in the test

**Found by.** A run of CI on a busy machine.

**How it showed.** `test_a_gateway_that_outlives_an_outage_goes_back_to_where_the_world_stopped` was told of an interruption at tick 2, and its watch then began again at tick 3.

**Cause.** The servers were killed in the midst of a block. Each interrupts the clock at the furthest frontier that it knows, as [the manual](../../docs/clock.md#how-it-works) says, so the tick moves up when the others learn of that block. It must, or a block that may have been acknowledged would be lost.
At `c9ae4b2d` and speed 10, a gateway named two ticks in 4 outages of 48. The second was one or two after the first.

**Fix.** The watch must begin again between the tick that was first named and the one that is named now, and the map must show the latter. Neither may be over a tick after the kill. Where the tick does not move, that is the same test.

**Cost.** None.

**Second reader.** One who did not write the change found it right, and as strict, by reading. A watch begins again at the tick that its gateway has at that moment, which may have moved up. Both ticks are still bound by the kill, the truck must still be there, and the map must show the clock's own tick.
One race is left that the old test had too, and that has not been seen. If the watch begins again and the tick then moves, both before the test first sees the interruption, the watch's tick is below the one that the test takes for the first.

As that reader proposed, a watch that has begun again before the tick moved up is now read on to it.
