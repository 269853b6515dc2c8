# G713. A find failed because its handoffs took too long to read

**State:** fixed

**Found by.** A tester of the servers, with plain use.

**How it showed.** A truck had crossed a border 80 s before, and its region had been busy since. `GET /v1/entities/ID` said `unavailable` after 10 s, and named that region, which was sound.

**Cause.** The search for handoffs reads every block back to the arrival, and servers give old blocks at a limited rate. Any failure of that search failed the whole find. So did a region that the entity had left, if it was down.

**Fix.** The gateway gives the entity and the handoffs that it has, as `baton where` does. The new field `handoffs_problem` says why others are missing.

**What is left.** Such a find still takes the whole timeout, and lacks that handoff (G717). An entity does not say when it last arrived, so nothing tells the search where to begin.

**Tests.** `test_an_entity_is_found_though_its_handoff_cannot_be_read_in_time`.
