# L2. A lying leader kept one mate waiting, and with it the region

**State:** fixed in part

**How it showed.** The leader named a command of its own and kept it from one mate. The other two then needed the leader's prevote, which it sent 0.7 s late.
The region stayed 42 ticks behind, 49 in a stampede, and nobody was deposed.

**Cause.** A replica asked only the proposer for inputs until there was a polka, and nothing judged a leader's votes.

**Fix.** Once f+1 mates have prevoted, a replica asks f of them too. A slow height at which some mate voted for no block is charged to [the loan](L3-excuses-add-up.md).
What is left: a leader that hides its block from one mate and sends its precommit 100 to 150 ms late keeps the lead, with the region up to seven ticks behind.
A random search has found nine. It takes one rule over a leader's whole delay to end that.

**Cost.** Proofs of commands that were asked for are kept until the height ends, and a list may be sent f more times.

**Tests.** `a_leader_that_keeps_one_mate_waiting_for_its_commands_cannot_hold_up_every_block`, `a_leader_that_keeps_one_mate_waiting_in_a_stampede_is_replaced`.

Expected to fail: `a_leader_that_is_late_with_its_votes_costs_at_most_a_round_trip_and_two_ticks`.
