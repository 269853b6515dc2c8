# B900. A resume that a stalled bridge missed left its tracks behind

**State:** fixed

**Found by.** A reader of the bridges, as a lead.

**How it showed.** A truck at 10 m/s was heard in a pause. The bridge was stalled until 6 s after the resume, and then put the truck 2.5 m on, and not 60.

**Cause.** Its stopwatch stood until it looked at the clock again. [B823](B823-a-missed-pause-threw-tracks-ahead.md) had mended only the opposite case.

**Fix.** After a gap that began in a pause, each thing is aged by the time for which the clock has run since the gap began, or since its own packet came if that is later.

**Cost.** That time is reckoned at the clock's present speed, so it is not exact if the speed also changed in the gap. A thing still goes stale later by the gap.

**Tests.** `test_a_track_goes_on_from_a_resume_that_the_bridge_has_missed`, which was seen to fail without the fix, and `a_thing_goes_on_from_a_resume_that_the_bridge_has_missed_or_from_its_later_packet`.
