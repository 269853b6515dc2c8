# O16. A round that fails in a late pause keeps reads of "now" waiting

**State:** open

**How it showed.** In a script. A pause reached one replica before it prevoted, and the others after. The lying leader showed a polka to one mate, which precommitted the block, and voted for no block with the other two.
The round failed, and the block was not proposed again. If the liar tells clients that it has got as far as that mate, their reads of "now" time out until the resume. Lost votes could do the same without a liar, if two replicas precommit.
Whoever has precommitted repeats the round's votes all that time, at the rate of any halted group. Nothing is lost, and no answer is wrong.

**Cause.** [O13](O13-half-finished-block.md) finishes the round that has the polka, and no later one. In a pause a proposer that missed the polka builds nothing, and nobody gives up on a proposer.

**Fix.** None yet. A replica that holds a polka must go on through the rounds as if the block's tick were due: propose it again, and time each proposer.
Proposing it again is not enough, since the next proposer may be the liar.

**Cost.** None.

**Tests.** `a_block_that_was_precommitted_in_a_round_that_failed_is_committed_in_a_late_pause`, which is expected to fail.
