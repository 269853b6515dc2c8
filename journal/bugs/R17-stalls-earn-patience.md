# R17. Two stalls in a row make a stream wait long for a silent replica

**State:** open

**How it showed.** In the test, a group stalls twice for 5 s, and the replica that ends the second stall then falls silent. Three seconds later the stream has not turned to another. After one stall it does.
The test was written after seed 3000000000133, in which the observer read nothing of a healthy region for over 3 s, which was all the history that it kept, and was then rightly told `Trimmed`.
That seed now takes another course, and it is not proven that this was its cause.

**Cause.** Two long waits in a row are taken for an overload, in which one replica is given twice as long, up to 16 s ([T2](T2-recorder-in-overload.md), `feed/slowness.rs`). Two stalls look the same.

**Fix.** None yet. A replica that is overloaded cannot be told from one that is silent by waiting less, so it needs another sign, such as how fast the others tell the time.

**Cost.** A stream, and the answers to commands, can be up to 16 s late. That ends a stream only if `keep_ticks` is far below its default of two minutes.

**Tests.** Expected to fail: `a_reader_soon_leaves_a_silent_replica_though_its_group_has_just_stalled_twice`.
