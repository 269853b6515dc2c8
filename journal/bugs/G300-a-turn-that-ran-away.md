# G300. A snapshot waited for a trailing stream, in a world that sped up or had long ticks

**State:** fixed

**Found by.** A sweep of the simulator.

**How it showed.** Seed 10502068086, a calm with one slow liar. A snapshot had its checkpoint after 22 ms, got no block for 1.9 s, and timed out. No answer was wrong.

**Cause.** What [R134](R134-a-snapshot-waited-for-a-trailing-stream.md) left. A stream trailed the client's other reader, since its replica was the liar, 313 ms late. It kept the turn that readers who are behind share.
That turn ended 16 ticks past its goal, times the present speed. At 10 ticks a second that is 1.6 s, and the world went from 2x to 5x to 10x, so the end moved from 32 ticks to 160 as the stream came near.

**Fix.** The end is a time: the tick that is due 0.8 s after the goal (`Feed::step_back`). That is the old rule at 20 ticks a second and a steady, whole speed.

**Cost.** None in format or protocol. Of 36 scripted waits, at 1 to 20 ticks a second, three fell from 2.6-4.6 s to 1.4 s, and 29 stayed.
Four at 10 ticks a second rose from 0.6-0.8 s to 0.9-1.4 s. Why those had been short was not traced.
The next reader still inherits the slow replica, and pays two of its delays before it has its blocks.

**Tests.** `a_stream_that_trails_another_holds_up_a_snapshot_no_longer_where_ticks_are_long`, which times out without the fix. Only the seed has a change of speed. It is among those that once failed.
