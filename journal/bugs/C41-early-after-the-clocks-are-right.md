# C41. A group ticks early for a second and a half after its clocks have been put right

**State:** open

**Found by.** The outsider, in the last check.

**How it showed.** In [seed 15103](../outside-runs.md#the-early-ticks-of-seed-15103) all four clocks of a group were 2 s fast for a second. Its ticks came 2 s early, as they may, but went on doing so for 1.4 s after every clock was right.
That breaks promise 40. No tick was earlier than those clocks had been, and nothing was lost.

**Cause.** A replica takes the highest of a mate's last eight heartbeats for that mate's clock, since the others may have waited in a queue (`group/src/peers.rs`). So it notices only eight heartbeats later that the clock was set back.

**Fix.** None was tried, since it was found too late to test a change to every server's time. A heartbeat has both of its sender's clocks, so a step shows exactly, and the older samples could then be dropped.

**Cost.** None.

**Tests.** Expected to fail: `a_right_clock_is_left_alone_as_soon_as_its_mates_say_that_theirs_are_right_again`.
