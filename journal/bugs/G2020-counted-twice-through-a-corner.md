# G2020. A density counted twice one who had crossed through a region that it lacked

**State:** fixed

**Found by.** Reasoning, in [the entry on densities](../one-tick-densities.md). A test with real regions and slow borders then showed it, and so did the witness on real processes.

**How it showed.** A density of three regions at a corner counted 38 where there were 37. It takes a box, a list of regions, or a region that is `loading`, and a verdict that is slower than the next crossing.
With splits and starved servers, [5 of the witness's 1,153 densities](../outside-runs.md#the-first-densities) had too many. A calm run had none in 438.

**Cause.** A release into a region that the grid lacks has no known verdict, so it counts at its source. That region had passed the entity on to a third before the source had heard, and the third counted it too.

**Fix.** A count keeps the ids of its releases, and of its live entities that have made two hops or more. A release with no known verdict is left out if any count has a later copy.

**Options.** Leaving out all such releases would hide the crowd at a halted region's border again ([G160](G160-density-without-those-crossing.md)). Counting the box's neighbours too costs their download, and does nothing for a region that is `loading`.

**Cost.** Eight more bytes for each entity that has travelled, and a second walk over a mirrored region. A grid that has such a release looks each of those ids up in a small table. A grid that lacks no region does not. None of this was timed.

**Tests.** `one_that_has_passed_through_a_region_that_the_grid_lacks_counts_once` failed before. The witness checks it from seed 140000 on.
