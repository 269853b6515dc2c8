# R84. Delays in the simulator cut off clients that it holds to be connected

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seeds 3000077015006 and 3000078000020, the commander and the observer were told that a region keeps nothing from before some tick. The first was part of [R70](R70-seeds-that-still-fail.md).

**Cause.** Lasting delays add up, and made their round trips 1.2 to 3.7 s long. Meanwhile the servers lost power every 0.3 or 0.6 s on average, so nearly every request died with its connection.
The commander had no block of that region for 29 s, in a world that keeps 2.5 s. [R40](R40-simulator-cut-off-its-observer.md) spares those two clients losses when they are about to lose their places, but not delays.

**Fix.** They are spared delays too, on the same condition, if more than f servers are delayed. The judge is unchanged. To limit the delay to 250 ms each way was tried first, and both seeds still failed.

**Cost.** None to the system.

**Tests.** `a_client_is_spared_delays_only_while_it_is_in_peril`. Every change steers such storms elsewhere, so the seeds prove little.

**Attacked.** A second reader finds the change justified: no client can keep its place over a round trip that is longer than history is kept. But it did not settle seed 3000077015006, which failed again after the next change to the servers: see R70. The other seed passes either way.
A client that is stuck by its own fault still fails. Another reader found that one which clung to a single delayed replica no longer did, so a client is now spared only if more than f servers are delayed.
A third finds that rule stricter than the one before. It counts the delayed servers of the whole world, so a client may still be spared if several groups have one each.
