# A51. A leader that had skipped blocks was deposed for repeating a list

**State:** fixed

**Found by.** A second reader, attacking the fix of [M83](M83-blame-for-a-skipped-list.md).

**How it showed.** By attacking the fix of [M83](M83-blame-for-a-skipped-list.md). A replica caught up by a checkpoint, and came to lead when the leader died.
It was handed a list that a skipped block had held, and lost the lead. With a new list it kept it.

**Cause.** A block that repeats a list is unfair, and a checkpoint did not say which lists the last blocks held. Any mate could send such a list, for 100 ticks after the checkpoint at most.

**Fix.** A checkpoint names the lists that blocks have held and that have yet to expire (`region/src/included.rs`). A replica that begins from one knows them as well as its mates do.
M83's exception for old lists is gone, so such a replica also helps again to depose a leader that censors them.

**Cost.** The format of a checkpoint changes, and so does every genesis hash. A checkpoint has 36 bytes more for each list of the last 100 ticks, and a region keeps as much in memory.

**Tests.** `a_leader_that_has_skipped_blocks_is_not_deposed_for_repeating_a_list`, which was the expected failure, and `a_replica_that_begins_from_a_checkpoint_knows_which_old_lists_are_still_owed_a_place`.
M83's test demanded that the replica forward the old list, to show that it could not tell it from a new one. It now demands that it does not.

**Attacked.** The first test had come to pass without the fix, because the deposed leader was back within a lap. It now looks at every block, and both tests fail without the fix.
With lists that expire out of order, a replica that began from a checkpoint vouches for the same later ones as its mates (`a_replica_that_has_skipped_blocks_names_the_same_lists_in_its_checkpoints_as_its_mates`).
Another reader checked that change. It had dropped the demand that the leader still leads at the end, so the test now makes both. The first two tests and M83's fail if a replica ignores the checkpoint's lists.
