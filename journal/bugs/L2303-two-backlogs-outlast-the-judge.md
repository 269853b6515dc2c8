# L2303. After a storm, a backlog of ticks or of reports can take over 15 s to drain

**State:** fixed in part

**Found by.** [A sweep of the simulator](../seeds-of-format-11.md) at `2a3e9ae8`.

**How it showed.** Both seeds made steady progress until the judge ended them. Both fail with `--demanded-links` too.

- In 130053000971006995, eight regions were some 2,800 ticks behind at the healing. With sketched blocks and an `Equivocate` liar, clients got 170 ticks a second of region 0. That would have needed 18 s.
- In 1000050000971033651, a client's batches of reports from the storm ended in order, and three were left. This world's mempool holds 1,104 bytes, and was often full.

**Cause.** The first was the simulator's. That seed makes every tick of every region a slice of a sketch, and charges up to 2 ms for each. Four servers had all eight regions, and so owed 20 s for the 20,185 ticks that were due.
With no charge, the same seed was 10,344 ticks behind at the healing, and recovered in 3.0 s. The product ends a slice after 64 KiB of events, and [a real server](../onsets.md#backlogs) is bound by its CPU. The second seed was not traced.

**Fix.** The judge now allows for the time that the simulator has really charged, up to what that backlog should cost, if that is over half of the usual 15 s. Such a world has the other half for all else. Every other seed has the time that it had.

**Tests.** `a_world_far_behind_catches_up_in_the_judges_time` was expected to fail, and now passes. It recovers in 18.5 s.
