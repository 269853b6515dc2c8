# C30. A proof of a fork that was retired on its way halted a sound group

**State:** fixed

**Found by.** Not recorded.

**How it showed.** In a script. A neighbour's colluders showed their fork to two replicas of four, just before an amendment changed one of the neighbour's seats. The group had no liar, and never committed again.

**Cause.** A proof of a fork is refused once the amendment is known, so the other two would not take it. The first two kept it, and had stopped reading the neighbour.
They could not vote for a block with its batches, nor the others for one that severed the border. One such replica was enough beside a silent liar, and only its restart ended that.

**Fix.** When a replica learns of an amendment it checks its waiting proofs again. It drops one that is retired, and reads that neighbour as before (`Mempool::drop_retired_forks`).
A block that severs the border and already has a polka is still taken whole, like any other.

A replica also passed on only the first fork of each region, ever. It now does so for each roster, or a later fork would have been left to the slower way of forwarding what a leader leaves out.

**Cost.** None. The border stays open, as it does for a proof that comes a moment later.

**Tests.** `a_proof_of_a_fork_that_only_some_took_before_it_was_retired_does_not_halt_their_group`, `a_fork_by_a_new_roster_is_passed_on_though_the_old_one_had_forked_too`.

**Attacked.** With a rival branch and restarts: the reopened inbox begins where the committed state says, so no batch is taken twice (`a_border_that_is_read_again_takes_no_batch_a_second_time`).
Replicas need not drop a proof at the same moment, since a mempool is no part of the agreed state.
