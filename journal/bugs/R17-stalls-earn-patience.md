# R17. Two stalls in a row made a stream wait long, even with nobody asked

**State:** fixed in part

**How it showed.** In seed 3000000000133, at `11ed405`, every replica said that it was catching up after a blackout. The observer asked none of them again for 4.5 s, though the region was healthy.
That world kept 3 s of history, so the stream then ended with `Trimmed`. That was true, and avoidable.

**Cause.** Two long waits in a row are taken for an overload, in which one replica is given twice as long, up to 16 s ([T2](T2-recorder-in-overload.md), `feed/slowness.rs`). Two stalls look the same.
The stream also slept for that long when it had no replica at all, since each was resting after its refusal.

**Fix.** A stream that has asked nobody tries again after its ordinary wait. The seed had taken another course before this fix, so the test is the evidence.
What is left: after two stalls, a replica that takes the request and falls silent is still given the long wait. To tell it from an overloaded one needs another sign.

**Cost.** None for the fix. By what is left, a stream and the answers to commands can be up to 16 s late. That ends a stream only if `keep_ticks` is far below its default of two minutes.

**Tests.** `a_reader_soon_asks_again_when_every_replica_was_catching_up_after_two_stalls`.

Expected to fail: `a_reader_soon_leaves_a_silent_replica_though_its_group_has_just_stalled_twice`.
