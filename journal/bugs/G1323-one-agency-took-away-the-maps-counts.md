# G1323. One agency's shapes took away all of the map's counts

**State:** fixed

**Found by.** Trials of [shapes](../shapes.md).

**How it showed.** By reading. The map counted every shape in one request, which takes 4,096. One agency may have 10,000, such as closed roads.

**Cause.** The map did not narrow its request.

**Fix.** It counts the agencies with the fewest shapes first, as many as fit, and names the rest.

**Tests.** `web/src/model/tallies.test.ts`.
