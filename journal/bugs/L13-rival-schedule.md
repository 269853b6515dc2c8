# L13. Rival schedules of different speeds deposed honest leaders

**State:** fixed in part

**How it showed.** In seed 10093001206 two rival schedules ended a pause. The leaders heard of the faster first, and proposed two ticks at once.
The slower one won, at a tenth of real time, and every replica gave up on its leader.

**Cause.** Since the fix of C5, a checked block was waited for only as long as its own ticks last in real time. On a slow clock they last longer.

**Fix.** It is waited for as long as the longest block lasts in real time, 2 s at 20 ticks a second (`Consensus::is_block_due_soon`). A liar could already take that much.
What is left: a block that takes longer still is given up, since a replica cannot tell it from a liar's. The leader would have to propose fewer ticks while its schedule is new.

**Cost.** On a slow clock, a liar can hold its region for those 2 s once for each schedule.

**Tests.** `a_few_ticks_that_were_proposed_by_a_rival_schedule_are_waited_for_however_slow_the_clock`, `a_block_of_40_ticks_that_is_proposed_at_a_resume_does_not_hold_up_a_slow_clock`.

Expected to fail: `a_leader_that_has_followed_a_much_faster_rival_schedule_keeps_the_lead`.

**Attacked.** The expected failure came at its own assertion in three runs of three, as did those of L2, L3, L9 and R9.
