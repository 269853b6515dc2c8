# G1322. A coordinate system in a shape's geometry was ignored

**State:** fixed

**Found by.** Trials of [shapes](../shapes.md).

**How it showed.** By reading. PostGIS writes `crs` in the geometry. A zone on AGD66 was taken as WGS 84, which is about 200 m off.

**Cause.** Only the collection's and the feature's `crs` were checked.

**Fix.** The geometry's is checked too, as for entities.

**Tests.** `a_refusal_names_its_cause`.
