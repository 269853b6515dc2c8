# G77. A world could reach past the pole

**State:** fixed

**Found by.** Not recorded.

**How it showed.** `baton init --origin 0,85 --size 2000000x2000000` made a world with latitudes of over 100 degrees. It also went over half way round the pole, so a longitude in its far east led back to a place outside it.

**Cause.** The origin and the size were each checked alone.

**Fix.** `init` and `assemble` refuse a world that reaches past the pole, or spans 180 degrees of longitude.

**Cost.** None.

**Tests.** `a_world_may_not_reach_past_the_pole_or_round_it`.

**Attacked.** Worlds with the origins and grids of the documents are still made, and so are the largest size, a world across the date line and ones at 85 degrees north and south. The test fails without the fix.
