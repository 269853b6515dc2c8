# C15. A replica that had caught up found a fresh block stale

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 10001026271 the group waited for a replica that was catching up. That one asked the leader for the outline that it had dropped, and refused the block for leaving out ticks that had fallen due meanwhile.

**Cause.** A replica that has missed a proposal cannot tell how fresh it was, and goes by f+1 prevotes. It knew that it had missed one if a mate passed the outline on, but not if it had to ask the leader.

**Fix.** An outline that was asked for counts as missed too (`Consensus::hear`).

**Cost.** None. A leader could already keep its outline from a mate, and the first honest replica to prevote has still judged the block.

**Tests.** `a_block_whose_outline_was_asked_of_its_leader_may_leave_out_due_ticks_if_f_plus_1_prevote_it`.

**Attacked.** First by reading. A leader can make mates ask, and get the one honest prevote that they need from a mate that prevotes ahead, before it judges. But stale blocks keep the region behind, which the loan is charged with whatever was excused.
In a test, a leader that does so for every block is refused before it is 1.5 s behind (`a_leader_cannot_fall_ever_further_behind_by_making_a_mate_ask_for_its_outlines`).
