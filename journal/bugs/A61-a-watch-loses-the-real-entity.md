# A61. A watch lost the real entity when its forgery was retired

**State:** fixed

**Found by.** Not recorded.

**How it showed.** A forgery with more hops arrived in another region, and took a parked truck's place in a watcher's table. Its agency retired it, as [A21](A21-an-id-that-two-entities-have.md) advises,
and the watcher was told that the id was gone. The truck stayed missing until something changed it.

**Cause.** The table has one row for each id, and looked only at the regions where the id had just changed or was last shown (`gateway/src/live/table.rs`).

**Fix.** The table notes the copies of each id that is live in two regions, and looks at them again until one is left.
Meanwhile each update lists the other copies in `set_aside`, beside the table.

**Cost.** `set_aside` can now hold entities whose state is not `set_aside`. An honest world pays nothing while no region is stale.

**Tests.** `a_watcher_sees_both_entities_with_one_id_and_keeps_the_one_that_is_left`.

**Attacked.** It failed if either region was stale when the forgery came: [A65](A65-a-stale-watch-loses-the-real-entity.md).
