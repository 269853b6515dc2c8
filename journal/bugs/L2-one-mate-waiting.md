# L2. A lying leader kept one mate waiting, and with it the region

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** The leader named a command of its own and kept it from one mate. The other two then needed the leader's prevote, which it sent 0.7 s late.
The region stayed 42 ticks behind, 49 in a stampede, and nobody was deposed. After a first fix, one that hid its block from a mate and sent its precommit 75 to 150 ms late still kept it six ticks behind.

**Cause.** A replica asked only the proposer for inputs until there was a polka, and nothing judged a leader's votes. The first fix charged a slow height only if a mate had voted for no block, and only beyond 200 ms.

**Fix.** Once f+1 mates have prevoted, a replica asks f of them too. And [the loan](L3-excuses-add-up.md) goes by the region's lag, whatever caused it.

That alone did not catch the delay of 75 ms. An honest leader's heights took longer still if an agency made a mate ask at each, since a mate asked only once the height had begun.
It now asks as soon as it has the outline of a block that is proposed ahead (`Consensus::gather_ahead`). Asking then costs a round trip of lag and no more, so the usual lag can be as low as 108 ms at a round trip of 30 ms.
The leader no longer has to send the next block's lists along with an answer.

**Cost.** Proofs of commands that were asked for are kept until the height ends, and a list may be sent f more times. A replica may hold the commands that it asked for of two blocks, not one.

**Tests.** `a_leader_that_keeps_one_mate_waiting_for_its_commands_cannot_hold_up_every_block`, `a_leader_that_keeps_one_mate_waiting_in_a_stampede_is_replaced`,
`a_leader_that_is_late_with_its_votes_costs_at_most_a_round_trip_and_two_ticks`, `lists_that_must_be_asked_for_at_every_height_depose_no_honest_leader`.

**Attacked.** The bound failed in two ways: [C20](C20-time-for-commands-twice.md) and [C21](C21-ever-further-behind-with-full-blocks.md).
