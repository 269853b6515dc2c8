# B1000. A bridge that was cut off in a pause removed its things

**State:** fixed

**Found by.** A reader of the bridges, as a lead of [B900](B900-a-missed-resume-left-tracks-behind.md).

**How it showed.** A TAK crew had 20 s to live. The clock was paused while the bridge had no link to the servers, and 21 s later it had one again. The crew was removed, though the clock had run for 6 s.

**Cause.** The bridge asked for the time in the way that gives an old schedule after half a second. So it saw no gap, and its stopwatch ran through the pause. [B806](B806-a-stalled-bridge-removed-things.md) had mended only a bridge that was itself stalled.

**Fix.** It waits until servers have vouched for the schedule, and that wait is a gap like a stall, though [it is not deaf in it](B1022-stale-things-came-back-after-an-outage.md). If the answer took over a second it asks once more, since a stall may have come between the answer and its reading. That race was found by reading, and has no test.

**Cost.** It reports nothing while under f+1 servers of every group answer, when nothing could be confirmed anyway. With round trips of over a second it reports less often.

**Tests.** `test_nothing_times_out_in_a_pause_that_the_bridge_cannot_hear_of`, which was seen to fail without the fix.
