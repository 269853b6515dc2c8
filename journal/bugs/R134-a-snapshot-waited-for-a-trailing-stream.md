# R134. A snapshot waited for a stream that trailed another

**State:** fixed

**Found by.** A sweep of the simulator.

**How it showed.** Seed 3000089002087. In a healthy world a client's snapshot of now got no block of one region for 4.3 s, and then failed because those blocks had been trimmed.
That world keeps only 39 ticks. With the default limits the snapshot would have been up to 13 s late, or longer on a slow clock, and could have timed out. No answer was wrong.

**Cause.** The client had two other readers of that region. The second was a block or two behind the first, and its replica's blocks took 70 ms longer to come, which is more than a tick. So it never caught up,
and kept the subscription on which [readers that are behind take turns](R82-new-blocks-waited-for-history.md). A turn is 256 blocks, and this reader got them only as fast as they were made.

**Fix.** If another reader waits, a turn also ends 16 ticks beyond where the foremost reader was when it began, or more in a fast world (`Feed::step_back`). Each turn still brings at least that many ticks.

**Cost.** A reader that has almost caught up may give way a little sooner. None in format or protocol.
A trailing stream still stays on its own replica, so that region's blocks come twice, and the stream is as late as that replica is. It falls behind during another reader's turn, as it did before.

**Tests.** `a_snapshot_does_not_wait_for_a_stream_that_trails_another`, which times out without the fix. The seed is among those that once failed.

**Attacked.** A second reader looked, by reading only, for two readers that take the turn from each other so often that neither advances, and found none. A turn begins behind the head and the new rule ends it only beyond where the head then was,
so it brings over 16 ticks however long the round trip is. The rule does not fire while a pause keeps the head still, and a reader with a far backlog still gets its 256 blocks.
The wait that was left was counted in ticks, so it was longer on a slow clock, until [G300](G300-a-turn-that-ran-away.md).
