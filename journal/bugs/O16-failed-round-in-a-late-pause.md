# O16. A round that fails in a late pause keeps reads of "now" waiting

**State:** fixed

**Found by.** A second reader, attacking the fix of [O13](O13-half-finished-block.md).

**How it showed.** In a script. A pause reached one replica before it prevoted, and the others after. The lying leader showed a polka to one mate, which precommitted the block, and voted for no block with the other two.
The round failed, and the block was not proposed again. If the liar told clients that it had got as far as that mate, their reads of "now" timed out until the resume. Lost votes could do the same without a liar.

**Cause.** [O13](O13-half-finished-block.md) finished the round that had the polka, and no later one. In a pause a proposer that missed the polka builds nothing, and nobody gave up on a proposer.

**Fix.** A replica that holds a polka while the height's ticks are put off goes on as if they were due (`Consensus::is_overtaken`). It times each proposer, and repeats the votes and the whole polka, so that its mates do the same.
The block is then proposed again like any other with a polka. No other block can win, since a new one still waits for its time. This replaces O13's rule that a replica repeats votes once it has precommitted.

**Cost.** Each round that precommits the block holds it for another 1.1 s. A leader whose round 0 fails in this way loses the lead at the resume.

**Tests.** `a_block_that_was_precommitted_in_a_round_that_failed_is_committed_in_a_late_pause`, `a_late_pause_finishes_a_block_whichever_replica_precommitted_it_and_whatever_round_0_lacks`,
and for a pause that came in time, `a_block_without_a_polka_starts_no_rounds_in_a_pause`.

**Attacked.** First by reading. In a pause a replica prevotes before a block's time only if that very block has a polka, and the first polka needs f+1 honest replicas that saw its time come, so no other tick is committed. An outage stops the schedule as a pause does. A liar that keeps the last prevote back can choose when in the pause that one block is committed. A script tried all 729 ways to hand out the liar's two votes, most with a cut link or a restart (`a_late_pause_finishes_a_precommitted_block_whatever_the_liar_tells_each_mate` keeps a sample). At least two honest replicas always committed the block, and nobody's reach stayed ahead of its commits. In 31 the third lacked the block until the resume.
