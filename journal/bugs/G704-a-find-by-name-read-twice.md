# G704. A find by name gave an entity with another name, or needed a region that it did not name

**State:** fixed

**Found by.** A tester of the clients and the gateway.

**How it showed.** While a name passed between two engines, 4 to 16 of 3,000 finds gave the engine that had just lost it. And with region 0 halted, some engines that stood in region 1 could not be found there.

**Cause.** The gateway and `baton where` both took an id from one snapshot, and then looked for that id afresh: at a later tick, and in any region that had a copy. A halted region keeps its frozen copies.
The command line's first snapshot also awaited the verdicts on every frozen entity, whatever its name.

**Fix.** Both answer from the first snapshot. The command line's awaits only the verdicts on bearers of the name. A gateway's find by id leaves out a region whose frozen copy is known to have been accepted.

**Tests.** `test_a_find_by_name_never_gives_an_entity_that_has_just_lost_it`, `test_a_name_is_found_in_a_named_region_though_another_entity_waits_for_a_dead_one` and `a_halted_region_does_not_hold_an_entity_that_its_neighbour_has_accepted`.
The first does not force the order: it renames sixty times under four readers.
