# F1101. A gateway's peak of memory is near its test's bound

**State:** not a fault

**Found by.** A search for tests that pass or fail by luck.

**How it showed.** `test_tables_that_wait_their_turn_take_little_memory` peaks at up to 660 MB, and allows 700. It has not been seen to fail.

| cores, all on a shared machine | runs | peak, MB |
| --- | --- | --- |
| 32 | 26 | 636 to 652 |
| 32, with the fix of G1120 | 10 | 644 to 657 |
| 5, with other tests on them | 12 | 621 to 652 |
| 1 | 3 | 636 to 641 |

**Cause.** The test fills every budget: 384 MiB of batches, 80 MiB of intake, and a window of 0.5 MiB for each call that waits. So neither speed nor threads move the peak much.
It was 634 to 637 MB with no first table, with deadlines of 12 s instead of 3, and with a wait of 8 s after the servers' deaths. Nothing was changed.

**The rest of the search.** Each of the 76 expected failures in Rust gave the same message every time: 10 times, or twice for the slow ones of the simulator, the drills and the model checker.
Those on real processes, and the eight in Python outside the bridges' tests, were also run on a busy core, and while `baton` processes were paused at random for up to 1.3 s. Only the pauses found something, which is [F1100](F1100-an-amendment-refused-for-one-handshake.md).
The property tests draw new cases in each run. The region's ten passed 10,000 cases each, and six of the protocol's seven 50,000. The seventh had not failed when it was stopped.
