# G3312. A gateway cannot command an entity that has passed through a region which has since halted

**State:** fixed

**Found by.** A tester of the fixes to the chase. Format 11 does the same.

**How it showed.** A gateway sent buses from region 0 through 1 to 2, and region 1's servers were then paused. All 21 commands in the next 35 s ended as `unknown`, though the same gateway found the buses in region 2. After 70 s commands applied again.

**Cause.** The client had read the release into region 1, and no block of that region. `RegionWatches::has_followed` is true of a region that has shown no block, so the entity counts as frozen, and no search goes further.

**Fix.** An entity counts as frozen only while the region that it is entering has not stalled. After that it is searched for everywhere, like one whose release was only heard of.

**Cost.** A command for an entity that really waits at a stalled region's border now searches every region, at the slow pace of other such searches.

**Tests.** `an_entity_is_commanded_though_a_region_that_it_has_passed_through_has_halted`.
