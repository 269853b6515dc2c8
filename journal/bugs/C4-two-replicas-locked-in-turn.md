# C4. Two liars keep a group of seven from committing by locking two replicas in turn

**State:** fixed

**Found by.** The review of `b7cb232`.

## How it showed

In its own round each liar made one honest replica lock just as the others left. The others went on proposing an older block, which that replica refused. Nothing was committed in 140 rounds.

## Cause

A proposer repeated the last block that had a polka only if its driver held none. Once the driver had seen one polka in time, it proposed that block for ever.

## Fix

Whatever the driver would repeat, the proposer takes the latest polka whose block it holds (`VoteSet::last_held_polka`), and fetches the block of a later one.
It must be the latest *held* one: liars can keep a polka secret until everybody has dropped its block, and that must not hide the one that a mate is locked on.

## Cost

From round 2, a replica may fetch a block that is never proposed again.

## Tests

`two_liars_cannot_keep_a_group_of_seven_from_committing_by_locking_two_replicas_in_turn`, `a_polka_whose_block_nobody_has_does_not_hide_the_one_before`

**Attacked.** In random long heights at f = 1 to 3 (see [C6](C6-a-halt-takes-ever-more.md)), replicas missed each other's polkas and locked on different blocks. Every group committed once the links had healed.
Since drivers are renewed, the first test commits after 32 rounds even without the fix. `a_late_lock_is_taken_up_within_a_lap` is the same attack, and fails without it.
