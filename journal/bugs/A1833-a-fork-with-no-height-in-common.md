# A1833. A reader missed a fork whose branches had no height in common

**State:** fixed

**Found by.** Reading.

**How it shows.** More than f colluders give one branch higher heights, which [blocks without ticks](../blocks-without-ticks.md) allow. A client that is sent both keeps to its branch, but reports no fork. The audit calls the rival a rewind, or does not compare it if it is a checkpoint's proof.

**Cause.** Both looked for a rival only at the same height.

**Fix.** They look at the same tick too.

**Tests.** `a_fork_is_told_though_its_branches_share_no_height` and `a_rival_at_a_height_that_the_chain_leaves_out_is_a_fork`.
