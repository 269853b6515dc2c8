# G3312. A gateway cannot command an entity that has passed through a region which has since halted

**State:** open

**Found by.** A tester of the fixes to the chase. Format 11 does the same.

**How it showed.** A gateway sent buses from region 0 through 1 to 2, and region 1's servers were then paused. All 21 commands in the next 35 s ended as `unknown`, though the same gateway found the buses in region 2. After 70 s commands applied again.

**Cause, by reading.** The client had read the release into region 1, and no block of that region. `RegionWatches::has_followed` is true of a region that has shown no block, so the entity counts as frozen, and no search goes further.

**Proposed fix.** Count a region as followed only if it has shown a block and is not stalled. It has not been tried.

**Tests.** `an_entity_is_commanded_though_a_region_that_it_has_passed_through_has_halted` is expected to fail.
