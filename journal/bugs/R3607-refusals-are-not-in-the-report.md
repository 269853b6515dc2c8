# R3607. The report and `baton orders` do not show refusals

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** A pause that was refused reads `Only logged: clock change "pause"`, like one that took effect. Orders that were refused in a pause read "Not in the recording", and are not counted as rejected. A halt of all regions for 35 s is not on the timeline, and an outage reads like a pause.

**Cause.** The order log has what was asked, and outcomes come only from blocks. A gateway's own refusal, and the answer to a change of the clock, are in neither. The timeline's faults were not traced.

**Proposed fix.** Log those outcomes too, and word them.

**Tests.** `test_an_order_that_was_refused_in_a_pause_is_reported_as_refused` is expected to fail. No test shows the refused pause or the timeline.
