# G1854. A density of a running world could mix ticks

**State:** fixed

**Found by.** A reading of [the density's sources](../less-than-a-region.md#the-density-in-a-pause). Format 10 had it too.

**How it showed.** Each region's count was right for the tick that the answer gave beside it. But one who had crossed between two regions of different ticks counted twice, or not at all.
That was so for any grid that downloaded checkpoints, for the mirror's regions beside older ones, for a region that was behind, and for a replay of over 16 regions.

**Cause.** Regions take their checkpoints at different ticks, and the mirror's regions were always shown live.

**Fix.** A grid is made from a `Headcount`, which has [one tick](../one-tick-densities.md). Regions that lack it are `loading`.

**Cost.** A region that is downloaded is also played on, by half a minute on average. One that has halted drops out of the grid after about a minute.

**Tests.** `tests/test_density.py`, of which four cases were seen to fail before, and `a_grid_has_the_newest_tick_that_lacks_the_fewest_regions_and_is_young_enough`.
