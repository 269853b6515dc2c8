# G155. In a pause that a region had run past, a gateway said `running` once a resume was planned

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** One group missed a pause at tick 97 and ran to 701. A gateway read that region, and a resume was then planned for 25 s later. For the rest of the pause the gateway said `running`,
and a command for a region that had kept the pause was not refused, but ended as `unknown`.

**Cause.** A client that knew of a tick beyond the clock took the phase from that tick's due time, which was meant for slow clocks ([R8](R8-not-started.md)). A planned resume gives the ticks that were played past the pause a due time, at which the world runs.

**Fix.** Such a tick shows only that the world has started (`Session::time`). Whether it is paused is for the schedule and the servers' time to say.
The client's tick still never goes back behind one that it has shown, so `tick_due` stays ahead until the clock gets there.

**Cost.** If more than f clocks are set back into a pause that has ended, the client says `paused` until they have caught up. To refuse a command still takes a quorum of every group.
A group that misses the postponement of a start cannot be told from R8's case, so a client that has read its ticks takes that world to have started.

**Tests.** `a_pause_that_a_region_has_run_past_lasts_until_the_resume_that_is_planned`.

**Attacked.** On real processes the first case now says `paused`, gives the time of the resume, and refuses the command at once. A player that began after one region had run 500 ticks past a pause still played the other region's rows at their times.
