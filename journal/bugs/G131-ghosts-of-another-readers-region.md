# G131. A read of one region showed entities that had left it, with nothing stale

**State:** fixed

**Found by.** A tester of the clients and a tester of the promises, on real processes.

**How it showed.** Somebody's map had shown a region that the gateway then could not reach. GeoJSON and Cursor-on-Target of its neighbour alone listed every entity that had gone there since,
as `crossing` at the current tick, though the neighbour had the verdict and the entities were retired. No region was named as stale. If nobody had asked for the other region, the list was empty.

**Cause.** All polling readers share one picture. It keeps a settled release until the destination's mirror has it, and showed it to every reader of the source.
But a reader is told only which of its own regions are stale (`gateway/src/live/picture.rs`).

**Fix.** A settled release is shown only to a reader who has also asked for its destination, and is therefore told that it is stale.
It keeps the tick at which it reached the border, so GeoJSON and the map mark the entity itself as stale, and TAK greys it out.

**Cost.** None.

**Tests.** `one_that_has_left_for_a_stale_region_is_shown_only_to_its_readers_and_as_stale`. A planted bug in `lab/planted/pictures.toml`.

**Attacked.** Both first cases were run again on real processes, and pass for GeoJSON and Cursor-on-Target. In the random runs of [G130](G130-a-retired-entity-comes-back.md), readers with different filters shared one picture.
None lacked an entity of a current region, and no entity was marked stale unless its region or its destination was named. Nothing was found.
