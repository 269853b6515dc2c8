# G160. The map's density left out every entity that was crossing

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** A region's group was down, and 100 vehicles and 100 fires drove to its border. GeoJSON listed all 200 as crossing. `/v1/density` counted none, and called their region live,
so the zoomed-out map lost the crowd for as long as the outage lasted. With no fault, in a pause, it counted 1,480 of 1,500.

**Cause.** It counted a region's live entities, and not its open releases or those that are set aside (`gateway/src/live/density.rs`).

**Fix.** A region that has a mirror is counted by the walk that GeoJSON and the view use. A region that has none is counted from all that its checkpoint holds.

`/v1/status` gave that region 0 entities, and the gateway's guide called that its total. It is the servers' count of live entities, like `region_entities` in their metrics, and the guide now says so.
The count is unchanged: a server cannot tell who owns an entity that it has released, and would count many in two regions.

**Cost.** A checkpoint does not show whether the neighbour has accepted a release. So an entity can count in both regions while its verdict is on the way, where it used to count in neither until it arrived.

**Tests.** `the_density_of_live_regions_counts_everyone_once_under_their_owner` and `a_region_that_is_counted_alone_counts_those_that_it_has_released_until_it_has_their_verdicts`. Two planted bugs in `lab/planted/pictures.toml`.
`test_density_is_counted_from_checkpoints_and_mirrors_only_what_is_viewed` required that those crossing were left out. It now allows for them, and for those whose verdicts may be on the way.

**Attacked.** The first cases pass on real processes. Crowds that were held at all four sides and corners of a region were counted in the right cells, from a checkpoint and from a mirror.
The old test was wrong for any checkpoint but the first: the true count broke its equality at 5 of 24 later ones, and was in the new range at all of them. The test itself ends long before a second checkpoint.
At tick 0 nobody is crossing and the range is one number, so it is as strict as before, and it passes without the fix too. It is the two new tests that require those crossing to be counted.
