# O10. A liar's old checkpoint made a snapshot of "now" fail as out of range

**State:** fixed

**Found by.** The review of `b7cb232`, as a suspicion. Who then showed it is not recorded.

**How it showed.** The honest replicas took over half a second to offer their checkpoints. The client took the liar's, which was genesis, and was then told that the blocks after it were gone.

**Cause.** A snapshot gave up when blocks were trimmed, though its own tick was still kept.

**Fix.** It fetches a checkpoint again, and takes only one from which the blocks are kept. It fails if a quorum has none.

**Cost.** None.

**Tests.** `a_liars_old_checkpoint_does_not_put_now_out_of_range`.

**Attacked.** The same trick still worked on a neighbour's checkpoint: [O12](O12-old-checkpoint-for-a-verdict.md).
