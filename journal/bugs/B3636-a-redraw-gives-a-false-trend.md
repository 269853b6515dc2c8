# B3636. A redrawn zone shows a false trend

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** A zone of 478 people was redrawn smaller. For a minute it showed "104, −374 in 12 s", which reads as an evacuation.

**Cause.** `web/src/model/tallies.ts` compares counts of different outlines.

**Proposed fix.** Begin a shape's trend again when its outline changes.

**Tests.** `test_a_smaller_outline_is_no_evacuation` is expected to fail.
