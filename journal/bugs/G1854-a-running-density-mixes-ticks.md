# G1854. A density of a running world can mix ticks

**State:** open

**Found by.** A reading of [the density's sources](../less-than-a-region.md#the-density-in-a-pause). Format 10 had it too.

**How it shows.** Each region's count is right for the tick that the answer gives beside it. But one who has crossed between two regions of different ticks counts twice, or not at all.
That is so for a grid by `columns` and `rows` or with fine cells, which downloads checkpoints, and for a caller without `max_age_s`, who gets the mirror's regions beside older ones.

**Cause.** Regions take their checkpoints at different ticks, and the mirror's regions are promised to be live.

**What would fix it.** Playing every region on to one tick, which reads about half of its events. Grids of certified squares with `max_age_s=60` are of one tick, and so is any grid in a pause. No test shows the fault.
