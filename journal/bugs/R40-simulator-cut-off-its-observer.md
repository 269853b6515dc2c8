# R40. The simulator cut off clients that it holds to be connected

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seeds 3000070014092 and 3000075000750 the observer was told that a region keeps nothing from before some tick. That was true, and no client could have avoided it.
In the first, the only links that lasted over 25 ms in 17 s were to two replicas that were catching up. The region played 750 ticks meanwhile, and kept 98.
In the second it had half a second of working links while the region played 360 ticks, and kept 68. It spent that on a replica whose frames were delayed.

**Cause.** A lost frame breaks a client's connection. The network spares the observer and the commander before that has lasted as long as history is kept, but it counted in seconds, and began again after half a second without a loss.
A blackout has no frames to lose, so it passed for such a rest. And a region that catches up plays `keep_ticks` in a moment.

**Fix.** Those two clients also lose no frame while they are within half a second's ticks of being `keep_ticks` behind an honest replica. That is the old margin, counted in ticks.
The judge is unchanged: any such error still fails the run. A client that is stuck by its own fault gets a faultless link, and still fails.

Of 1,500 new long storms before this fix one ended so, and of 600 after it none. Eleven other seeds had ended so before the streams were rewritten ([R12](R12-copies-in-overload.md)).
They pass now, but take other courses, and were not traced.

**Cost.** None to the system. `Session::places` tells the simulator where a client is.

**Tests.** Both seeds are in `lab/simulator/tests/seeds.rs`.

**Attacked.** [A second reader](../changed-tests-streams.md#two-later-changes) agrees with the change. But both seeds now pass with the old rule too, so no test fails without the new one.
