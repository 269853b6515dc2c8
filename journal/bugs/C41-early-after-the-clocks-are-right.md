# C41. A group ticks early for a second and a half after its clocks have been put right

**State:** fixed

**Found by.** The outsider, in the last check.

**How it showed.** In [seed 15103](../outside-runs.md#the-early-ticks-of-seed-15103) all four clocks of a group were 2 s fast for a second. Its ticks came 2 s early, as they may, but went on doing so for 1.4 s after every clock was right.
That broke promise 40. No tick was earlier than those clocks had been, and nothing was lost.

**Cause.** A replica took the highest of a mate's last eight heartbeats for that mate's clock, since the others may have waited in a queue (`group/src/peers.rs`). So it noticed only eight heartbeats later that the clock was set back.

**Fix.** A heartbeat has both of its sender's clocks, and no delay changes their difference. When that moves, the clock has been set or the mate has started again, and its older samples are dropped.
A replica still goes by what it last heard, so it can be early until the next heartbeats come, within a fifth of a second. Nothing could tell it sooner.

**What is left.** One block that was prevoted while the clocks were fast can still be committed early, up to 1.1 s after they are right. A precommit waits no longer than that for its tick (`PRECOMMIT_HOLD_MAX`).
A tester once saw a block that was under way at an interruption committed up to 1 s before the times that the resume gave its ticks. That it had the same cause is inferred, since the logs have no votes.
No fix was tried. Mates may have sent theirs already, and a read of "now" would wait for the block as long as the clocks had been wrong.

**Cost.** For a moment after a mate has started again or its clock has been set, that clock is judged from fewer heartbeats. A late one makes it seem slow, never fast.

**Tests.** `a_right_clock_is_left_alone_as_soon_as_its_mates_say_that_theirs_are_right_again`, and for the other side `heartbeats_that_have_waited_in_a_queue_do_not_pass_for_clocks_that_were_set_back`.
The scripts' made-up heartbeats aged only the sender's wall clock by their journey, which now looks like a clock that was set. They age both, as a real one does. A second reader found that as strict.
Expected to fail: `a_block_that_was_prevoted_by_fast_clocks_waits_for_its_ticks_once_they_are_right`.

**Attacked.** On real processes, with four servers up, early ticks stopped within 0.17 s of the clocks being put right, in 16 tries of 16. Before the fix they went on for 1.4 to 2.6 s.
One clock that jumped at random by up to an hour made no tick early. With one server dead, what is left showed in 4 tries of 16, and in 1 of 10 before the fix.

**Closed** by [the council](../council.md), which replaced the design that is described above. Tests: `a_block_that_was_prevoted_by_fast_clocks_waits_for_its_ticks_once_they_are_right`.
