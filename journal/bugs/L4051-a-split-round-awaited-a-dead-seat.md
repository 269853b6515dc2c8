# L4051. A split round waited for a dead leader's vote

**State:** fixed

**Found by.** The author of [the head start](../head-start.md), who traced the stalls after a kill on overloaded cores.

**How it showed.** A group with a quorum stood still for 2.4 s when its leader was killed. Two mates had prevoted the leader's last block, and the third had given up on it. The next round began 1.5 s later.

**Cause.** A step ended early only on f+1 votes for no block. Here there was one, so all three sat out the timeouts for a fourth vote, though that seat's link was closed. A timeout grows by four times the queueing delay, up to 2.4 s.

**Fix.** In the first two rounds, a seat that has not voted counts among those f+1 if it is unreachable, or is proven to have lied.
Later rounds wait in full as before, so the argument for progress is unchanged.

**Cost.** If such a seat would have voted after all, one more round fails.

**Tests.** `no_vote_is_awaited_from_a_leader_whose_link_has_closed`, `nor_is_one_from_a_leader_that_is_proven_to_lie` and `a_seat_that_may_yet_decide_the_round_is_awaited`.
