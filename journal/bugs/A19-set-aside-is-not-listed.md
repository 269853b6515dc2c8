# A19. Snapshots and exports omitted an entity that was set aside

**State:** fixed

**Found by.** A second reader, attacking the fix of [A5](A5-a-forged-id-erased-a-release.md).

**How it showed.** Colluders forged a truck's id while it was crossing, and the real one was refused and set aside ([A5](A5-a-forged-id-erased-a-release.md)).
Snapshots, watches and exports then listed only the forgery until the real one was restored.

**Cause.** They listed what was live or frozen, and an entity that is set aside is neither.

**Fix.** The client's mirror keeps such entities as the region does. Whatever is a list has them as further rows, in the state `set_aside`: snapshots, data frames, GeoJSON, Cursor-on-Target and exports.
A watch keeps a table by id, so it lists them apart, in `set_aside`. A search gives the live one. The map does not draw them.
A region now keeps even two copies that are alike, since a mirror sees no dedup counters and could not tell when they are.

**Cost.** A new state and a new field in the gateway's messages. Without a forgery no row or field of any answer changes, though a data frame's `state` has one more category.
While any is set aside, each update of a watch repeats it.

**Tests.** `an_export_lists_an_entity_that_is_set_aside`, `a_snapshot_lists_an_entity_that_is_set_aside_until_it_is_restored`, `every_listing_shows_an_entity_that_is_set_aside_beside_its_forgery`,
`test_a_watch_lists_what_is_set_aside_apart_from_its_table`.

**Attacked.** Cursor-on-Target from a real gateway gives both entities, under two uids (`cursor_on_target_gives_an_entity_that_is_set_aside_a_uid_of_its_own`), and a data frame has both rows.
No test has such an entity cross gRPC, and the map still does not draw one.
