# B3319. A marker that is deleted and placed again in a pause keeps its old name and kind after a restart

**State:** fixed

**Found by.** A tester of the fixes to bridges, tables and the gateway's budget.

**How it showed.** A fire stayed the vehicle `Engine 7` through four more events.

**Cause.** The bridge relies on a removal that it owes, which is not saved. The next one adopts the old entity.

**Fix.** Every part is owed while a removal is, and that is saved. The next bridge gives the old entity its name and type, or replaces it if it is of another kind.

**Left.** If the kind is the same, the entity keeps its id and the tags that staff gave it.

**Cost.** None.

**Tests.** `a_marker_that_was_placed_again_before_its_entity_had_gone_gets_its_kind_after_a_kill`.
