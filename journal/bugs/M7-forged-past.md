# M7. A changed roster's past could be forged for a reader

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A subscriber was given a block that had lost its round, or after two changes a whole forged chain. A chain of custody believed such blocks too.

**Cause.** Any certificate from before a closing was believed.

**Fix.** What a certificate proves depends on its roster's age ([members](../amendments.md#old-keys)).

- A client holds an old block back until f+1 present replicas have sent it, or its child has come from a roster that is not outlived. Both rules are needed: the last block before a halt has no child.
  Only an open roster's block that has just fallen due is spared. That goes by the time: counted in ticks, the last blocks before a pause were spared all night.
- An honest replica could be the second witness. One that was fed a forged past went on from a checkpoint, and kept and served the forged blocks. Now, if it leaves a gap after a changed
  roster's blocks, it forgets them and their checkpoints, notes that in its log, and backfills by hashes. Until then it is catching up, and answers no client.
- A recording could end before any later roster had a say, or begin with a forged checkpoint. The audit, custody and export now believe a changed roster only as far as the chain leads on.

A reader that knows of no amendment is [M36](M36-reader-without-amendments.md).

**Cost.** A changed roster's history comes f+1 times, or a block late. An amended world's recording is read once more. An honest recording that ends before two later changes
can be read only with its own world file. The log has a new kind of entry.

**Tests.** `a_block_that_lost_its_round_is_never_delivered_whatever_keys_have_since_leaked`, `a_pause_just_after_a_change_of_seats_lets_no_block_through_that_lost_its_round`, `two_retired_keys_and_a_liar_cannot_forge_the_past`, `two_liars_in_a_group_of_seven_are_not_enough_witnesses_for_a_forged_past`, `a_changed_rosters_blocks_that_no_later_block_vouches_for_are_never_served`, `a_custody_rests_on_no_block_that_the_recordings_own_chain_disowns`, `a_custody_rests_on_no_block_of_a_changed_roster_that_has_no_child`, `an_outlived_roster_is_believed_only_if_its_chain_leads_on_to_a_later_one`, `a_checkpoint_that_an_outlived_roster_vouches_for_must_be_named_by_the_true_chain`.

**Attacked.** The recordings' part was broken twice, by [M40](M40-branch-from-forged-recording.md) and [M41](M41-decoy-in-a-recording.md). The store's part missed [M42](M42-forged-checkpoint-kept.md). The client's rules held, by reading.
A laggard that forgets its past loses nothing that its mates have. History could be lost only if every honest holder jumped to a checkpoint in turn during one change, each before the last had backfilled, and that was not tried.
