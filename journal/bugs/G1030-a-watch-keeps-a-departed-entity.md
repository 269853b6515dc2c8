# G1030. A watch shows a truck as free in a current region that it left long ago

**State:** fixed

**Found by.** A tester of the core.

**How it showed.** A gateway lost region A, then B, and got A back. Meanwhile a truck went from A through B and out of the watch. The table had it as `free` in A,
which was current, for as long as any region of the watch was stale. With `every_ticks` above 1, the truck was never `gone`. With any, it could be rightly `gone`,
be put back as A caught up, and then stay.

**Cause.** While any region was stale, an entity that no view had was kept untouched, unless the same update had seen it leave the watch. That proof was dropped
after each update, even if a stale region's old copy had hidden it.

**Fix.** A source goes on showing what it has passed to a stale region. So an entity can be in a stale region, and in no view, only if some region's sheet lacks those
departures: it was loaded after them, or has forgotten them. Sheets now know from when their departures are complete, and an entity is kept only if some are not.
One that is kept is sent again as it last left a region: `crossing`, with that tick. A handoff out of the watch no longer counts against a later copy, which has come back.

**Not chosen.** To remember each entity that has left until no region is stale. That grows without bound in each watch while a region is down, and retirements would need the same.

**The real doubt.** If a neighbour of a stale region was loaded after that went stale, an entity whose trail ends may be in the stale one. It stays as it was last known, and each update lists it in `uncertain`.
At first any region that was loaded late raised that doubt, and nothing marked the entity. The tests are `a_watch_says_which_it_keeps_only_in_case` and `a_region_that_has_loaded_late_raises_a_doubt_only_about_its_neighbours`.

**Cost.** A watch copies an entity that it shows once more at each handoff. While a region is stale, each update asks each sheet about it once.

**Tests.** `one_that_has_left_the_watch_is_gone_though_its_regions_go_stale_in_turn` has both ways.
`one_whose_trail_ends_in_a_region_that_joined_late_is_kept_as_it_left_and_not_as_free` has the real doubt. Both were seen to fail without the fix.
