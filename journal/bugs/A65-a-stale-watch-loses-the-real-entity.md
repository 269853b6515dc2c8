# A65. A watch still lost the real entity if a region was stale when its forgery came

**State:** fixed

**Found by.** A second reader, attacking the fix of [A61](A61-a-watch-loses-the-real-entity.md).

**How it showed.** By attacking [A61](A61-a-watch-loses-the-real-entity.md). The truck's region was a few ticks behind in the gateway when the forgery arrived in another. The truck left the table, was never listed beside it,
and did not come back when the forgery was retired.

**Cause.** The table noted an id only if both copies were seen at one tick. A stale copy is usually of an entity that has moved on, so it was forgotten (`gateway/src/live/table.rs`).

**Fix.** The table notes every copy of an id that has several, and looks at each again whenever its region is current. In an honest world the old copy is gone by then.

**Cost.** A note for each entity that has left a stale region, until that region has caught up.

**Tests.** `a_watcher_keeps_the_real_entity_though_a_region_was_stale_when_its_forgery_came`. The random watches of honest worlds now also check that nothing is listed beside the table.

**Attacked.** By reading only: a note on a stale region outlives the look at the current ones, and the shown copy is always looked at with it, so no order of catching up loses a copy. The test of A61 was split, and asserts what it did.
