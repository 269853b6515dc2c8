# L2303. After a storm, a backlog of ticks or of reports can take over 15 s to drain

**State:** open

**Found by.** [A sweep of the simulator](../seeds-of-format-11.md) at `2a3e9ae8`.

**How it showed.** Both seeds made steady progress until the judge ended them. Both fail with `--demanded-links` too.

- In 130053000971006995, eight regions were some 2,800 ticks behind at the healing. With sketched blocks and an `Equivocate` liar, clients got 170 ticks a second of region 0. That would have needed 18 s.
- In 1000050000971033651, a client's batches of reports from the storm ended in order, and three were left. This world's mempool holds 1,104 bytes, and was often full.

**Cause.** What sets either rate was not traced. The judge allows more time for a backlog of commands, and gave these seeds only its 15 s.

**Tests.** `a_world_far_behind_catches_up_in_the_judges_time` is expected to fail.
