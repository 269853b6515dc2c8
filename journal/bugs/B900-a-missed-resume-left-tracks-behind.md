# B900. A resume that a stalled bridge missed left its tracks behind

**State:** fixed

**Found by.** A reader of the bridges, as a lead.

**How it showed.** A truck at 10 m/s was heard in a pause. The bridge was stalled until 6 s after the resume, and then put the truck 2.5 m on, and not 60.

**Cause.** Its stopwatch stood until it looked at the clock again. [B823](B823-a-missed-pause-threw-tracks-ahead.md) had mended only the opposite case.

**Fix.** Whenever the stopwatch starts, each thing is aged by the time for which the clock has run since it stopped, or since its own packet came if that is later.
A first draft did that only straight after a gap, and its test failed in 2 of 29 runs under load, against none of 24 now. By reading, a bridge that wakes may still have the old schedule for a moment.
A missed pause did not show that race in 96 stalls, but [did with the servers out of reach](B1000-a-bridge-that-was-cut-off-missed-a-pause.md).

**Cost.** That time is reckoned at the clock's present speed, so it is not exact if the speed also changed in the stall. A thing still goes stale later by the stall.

**Tests.** `test_a_track_goes_on_from_a_resume_that_the_bridge_has_missed`, which was seen to fail without the fix, and `a_thing_goes_on_from_a_resume_that_the_bridge_has_missed_or_from_its_later_packet`.
