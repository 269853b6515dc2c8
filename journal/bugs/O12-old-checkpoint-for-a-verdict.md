# O12. A liar's old checkpoint of a neighbour made a snapshot fail as out of range

**State:** fixed

**Found by.** A second reader, attacking the fix of [O10](O10-old-checkpoint.md).

**How it showed.** A border had been cut for longer than blocks are kept, so a snapshot looked for a verdict in the neighbour's checkpoint. A liar offered genesis before the slower honest replicas answered, and the snapshot failed as trimmed.

**Cause.** The fix of [O10](O10-old-checkpoint.md) covered only the regions that are in the snapshot.

**Fix.** A neighbour's checkpoint is fetched again in the same way.

**Cost.** None.

**Tests.** `a_liars_old_checkpoint_does_not_put_a_verdict_out_of_range`.
