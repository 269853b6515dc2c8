# S20. A new disk cannot catch up while all its mates' disks are too slow for the checkpoints

**State:** fixed

**Found by.** A second reader, attacking the fix of [S11](S11-checkpoints-pile-up.md).

**How it showed.** It is what the fix of [S11](S11-checkpoints-pile-up.md) left. With disks that need two seconds for each
checkpoint, and a checkpoint every second, the group went on and a new disk stayed `catching_up`. Nothing was lost, but the group had
no fault to spare meanwhile.

**Cause.** A replica downloaded only the checkpoint that the newest commit vouches for, and moved on when that download starved and a
newer one was vouched for. Such mates write each checkpoint several intervals late, or leave it out.

**Fix.** A mate that has neither the blocks nor the newest checkpoint offers the last that it has written, with its proof. While the newest
is starved, the replica tries the offers in the order in which their senders came (`group/src/offers.rs`). The newest is still asked for
meanwhile, and a liar's slow offer does not hold up the others (see [M119](M119-a-liar-gives-its-offer-slowly.md)). An offer must be of the newest's edition, so retired keys cannot make one.

**Cost.** A new message, `Offer`. A replica may hold parts of two checkpoints at once.

**Tests.** `a_new_disk_catches_up_though_every_mates_disk_is_too_slow_for_the_checkpoints`, `an_offered_checkpoint_needs_a_true_certificate`,
`a_liar_that_keeps_offering_what_it_does_not_send_cannot_shut_out_an_honest_offer`.

**Attacked.** A liar could take every turn by sending true but ancient checkpoints: [S30](S30-a-liars-offers-take-every-turn.md). By reading, retired keys cannot make an offer, and
an install below what the log holds leaves the fence and the logged votes as they were.
Its changed test is [as strict](../changed-tests-exit-codes.md) as before.
