# L13. Rival schedules of different speeds deposed honest leaders

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 10093001206 two rival schedules ended a pause. The leaders heard of the faster first, and proposed two ticks at once.
The slower one won, at a tenth of real time, and every replica gave up on its leader.

**Cause.** Since the fix of C5, a checked block was waited for only as long as its own ticks last in real time. On a slow clock they last longer.

**Fix.** It is waited for as long as the longest block lasts in real time, 2 s at 20 ticks a second (`Consensus::is_block_due_soon`). A liar could already take that much.
A block that takes longer still cannot be told from a liar's. So for a moment after a schedule has retimed its next tick, a leader proposes one tick at a time, and its mates excuse short blocks for twice as long (`Turn::last_tick_to_propose`).
That also covers a rival that ends in the middle of the block, such as a step.

**Cost.** On a slow clock, a liar can hold its region for those 2 s once for each schedule. A fast world whose clock is changed without notice falls behind for a tenth of a second or two, and then catches up.

**Tests.** `a_few_ticks_that_were_proposed_by_a_rival_schedule_are_waited_for_however_slow_the_clock`, `a_block_of_40_ticks_that_is_proposed_at_a_resume_does_not_hold_up_a_slow_clock`,
`a_leader_that_has_followed_a_much_faster_rival_schedule_keeps_the_lead`.

The last was the expected failure, and could not pass as written: the test itself played the leader, and proposed the eight ticks that a real one no longer does. It now has a real leader, at the same speeds and with a round trip of 30 ms.

**Attacked.** The expected failure came at its own assertion in three runs of three, as did those of L2, L3, L9 and R9.
A later reader found that the excuse for short blocks had no test. Without it honest leaders are deposed at a round trip of 60 ms, which `no_leader_is_blamed_for_the_single_ticks_that_follow_a_change_of_the_clock` now shows.
