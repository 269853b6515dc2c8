# G3214. In a split, feeds call a truck fresh under an owner that it left long ago

**State:** fixed

**Found by.** A tester of the clients and connectors.

**How it showed.** Fifteen seconds into a split, 15 GeoJSON features had `stale: false` in a region that had handed them over. Their TAK markers were dated now.

**Cause.** Only an entity's source decided whether it was stale.

**Fix.** One that is crossing into a stale region is stale too. Its marker is dated by that region's last tick, so TAK greys it out, and DIS sends it as frozen.

**Cost.** One that truly waits at a halted region's border is greyed out too.

**Tests.** `test_one_at_the_border_of_a_stale_region_is_stale`.
