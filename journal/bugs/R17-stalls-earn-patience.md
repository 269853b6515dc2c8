# R17. Two stalls in a row made a stream wait long, even with nobody asked

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 3000000000133, at `11ed405`, every replica said that it was catching up after a blackout. The observer asked none of them again for 4.5 s, though the region was healthy.
That world kept 3 s of history, so the stream then ended with `Trimmed`. That was true, and avoidable.

**Cause.** Two long waits in a row were taken for an overload, in which one replica was given twice as long, up to 16 s ([T2](T2-recorder-in-overload.md)). Two stalls look the same.
The stream also slept for that long when it had no replica at all, since each was resting after its refusal.

**Fix.** A stream learns no patience from waiting. It asks the replicas how far they are ([R12](R12-copies-in-overload.md)): in a stall none is ahead, and afterwards they say so at once.
A stream that has asked nobody tries again after its ordinary wait. The seed passes, but had taken another course before, so the tests are the evidence.

**Cost.** That of R12.

**Tests.** `a_reader_soon_asks_again_when_every_replica_was_catching_up_after_two_stalls`, `a_reader_soon_leaves_a_silent_replica_though_its_group_has_just_stalled_twice`.

**Attacked.** Stalls of 3 s on full links, with f = 1 and 2, left no stream waiting for a replica.
