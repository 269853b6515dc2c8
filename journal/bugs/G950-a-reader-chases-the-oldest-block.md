# G950. Beside a silent replica, a reader that has lost its place keeps losing it

**State:** fixed

**Found by.** The simulator, in seed 2000000000930000259.

**How it showed.** A client was back after a cut, and one server of the group had just lost power. A snapshot of the present failed as `Trimmed`, though three replicas were sound.
In made-up time, with a replica that stays silent, a new command had no answer in 10 s. That takes checkpoints under a second apart.

**Cause.** The reader for commands began again at the oldest block, and asked the replicas in the same order as before. While it waited for the silent one, that block was trimmed too. The snapshot waited behind it.

**Fix.** When a quorum's refusals end a reader, the replicas that were not among them rest. So those that have just answered are asked first.

**Cost.** Up to f sound replicas are not turned to for that region for 400 ms.

**Tests.** `a_silent_replica_does_not_keep_a_reader_behind_the_oldest_block`, and the seed. Both were seen to fail without the fix. It was not run on real processes.

**Attacked.** A liar could then hold the reader: [G1000](G1000-a-liar-lures-a-reader-tick-by-tick.md).
