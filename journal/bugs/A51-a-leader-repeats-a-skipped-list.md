# A51. A leader that had skipped blocks was deposed for repeating a list

**State:** open

**How it showed.** By attacking the fix of [M83](M83-blame-for-a-skipped-list.md). A replica caught up by a checkpoint, and came to lead when the leader died.
It was handed a list that a skipped block had held, and lost the lead. With a new list it kept it.

**Cause.** A block that repeats a list is unfair, and a checkpoint does not say which lists the last blocks held. Any mate can send such a list, for 100 ticks after the checkpoint at most.

**Fix.** None has been tried. If the leader left out every list that is dated no later than its checkpoint, its mates would blame it for those that no block has held.
It has to learn the hashes of the last 100 ticks' lists, from the checkpoint or from those blocks.

**Cost.** One more change of leader. No command takes effect twice, since regions refuse replays.

**Tests.** `a_leader_that_has_skipped_blocks_is_not_deposed_for_repeating_a_list` is expected to fail.
