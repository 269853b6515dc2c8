# R84. Delays in the simulator cut off clients that it holds to be connected

**State:** fixed

**How it showed.** In seeds 3000077015006 and 3000078000020, the commander and the observer were told that a region keeps nothing from before some tick. The first was part of [R70](R70-seeds-that-still-fail.md).

**Cause.** Lasting delays add up, and made their round trips 1.2 to 3.7 s long. Meanwhile the servers lost power every 0.3 or 0.6 s on average, so nearly every request died with its connection.
The commander had no block of that region for 29 s, in a world that keeps 2.5 s. [R40](R40-simulator-cut-off-its-observer.md) spares those two clients losses when they are about to lose their places, but not delays.

**Fix.** They are spared delays too, on the same condition. The judge is unchanged. To limit the delay to 250 ms each way was tried first, and both seeds still failed.

**Cost.** None to the system. A client that clings to a delayed replica is no longer caught by losing its place, which the client's own tests cover.
A reader can still lose its place if all of `keep_ticks` pass within the 400 ms for which it leaves alone replicas that were catching up. That takes a fast clock and a history of a few dozen ticks.

**Tests.** `a_client_is_spared_delays_only_while_it_is_in_peril`. Every change steers such storms elsewhere, so the seeds prove little.

**Attacked.** A second reader finds the change justified: no client can keep its place over a round trip that is longer than history is kept. But it did not settle seed 3000077015006, which failed again after the next change to the servers, so R70 is open again. The other seed passes either way.
A client that is stuck by its own fault still fails. One that clings to a delayed replica is now left to `a_bad_replica_delays_one_block_a_little_and_is_left` and the tests of trickles.
