# C17. A mate that had proposed in vain filled its own room at the leader, and blamed it

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 40097433, once [C12](C12-a-short-list-behind-long-ones.md) was fixed. A slow mate entered round 1 and proposed, though round 0's block had been decided. Just afterwards it forwarded a list,
which the leader dropped for want of room. The mate then refused the leader's block as a censor's, and so did the liar.

**Cause.** A proposer sends the short lists in its block to its mates unasked. At the leader they take the room that is kept for what that mate forwards, but the mate counts only what it has forwarded.

**Fix.** Only the leader sends lists unasked (`Mempool::send_unasked`).

**Cost.** A block of a later round takes a round trip more, if it holds a list that only its proposer has.

**Tests.** `a_mate_that_proposes_in_a_later_round_uses_none_of_its_room_at_the_leader`.

**Attacked.** First by reading. Nothing is judged after round 0, so a liar gains nothing. A leader that has just been deposed may have sent lists unasked, but its successor holds those and proposes them at once.
In a test with a dead leader and a distant mate, the added round trip costs no round (`a_list_that_only_the_proposer_of_round_1_has_costs_no_further_round`).
