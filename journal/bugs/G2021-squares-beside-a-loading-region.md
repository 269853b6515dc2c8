# G2021. Certified squares can count twice one who has crossed through a region that is loading

**State:** fixed

**Found by.** The test of [G2020](G2020-counted-twice-through-a-corner.md), applied to certified squares. It has not been seen on real processes.

**How it showed.** Three regions' squares of one tick, without the fourth's, had one entity too many. It takes a grid from certified squares that names a region as `loading`.
At the counted tick, an entity must have gone through that region into another, while its source had not yet heard the first verdict. A box does not cause it, since the whole world's squares are read.

**Cause.** The source's release has no known verdict, so it counts at the border. Squares have no ids, so the gateway cannot tell that another region has the same entity.

**Fix.** A release into a region that has no counts has an unknown owner. It is left out of `counts`, and given at the border in `uncertain`, which the map draws too. So `counts` has nobody twice, and nobody vanishes. Whether one in `uncertain` is also in `counts` cannot be told without ids.

**Not chosen.**

| option | verdict |
| --- | --- |
| certify the ids of open releases and of recent arrivals | It is exact, and changes what servers sign. |
| leave out every release into a region that is `loading` | Nobody counts twice, but all who are frozen at a halted region's border vanish, as in [G160](G160-density-without-those-crossing.md). They are far more. |
| download the neighbours of that region, for their ids | It breaks the promise that such a grid downloads nothing, and misses one who has gone further. |

**Tests.** `one_that_has_passed_through_a_region_whose_squares_are_lacking_counts_once`, which was expected to fail.
