# G169. A region across the date line went round the wrong side of the globe

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** In a world at 179.99° east, GDAL found no region at two places of region 1, and found region 1 in Brazil. In a world at 150° east, the box `100,-60,-20,0`, which crosses the date line, was refused.

**Cause.** Each corner's longitude was wrapped, and the polygon was not cut (`gateway/src/http/geojson.rs`). A box whose east was less than its west was mended only if it began near the world (`gateway/src/filter.rs`).

**Fix.** Such a region is a `MultiPolygon`, cut at the date line as RFC 7946 asks. A box from an eastern longitude to a western one crosses the date line.

**Cost.** Near Greenwich, a box with only its longitudes swapped is read as RFC 7946 reads it, as going round the globe. It used to be refused.

**Tests.** `a_region_across_the_date_line_is_cut_there`, `a_wide_box_may_cross_the_date_line`.

**Attacked.** Of 2,000 random boxes at four origins none got a wrong answer, and GDAL put all 32 places in the right region. A box whose west is beyond its east within one hemisphere is still refused.
