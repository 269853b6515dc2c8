# T705. A coordinate system in GeoArrow's metadata was ignored

**State:** fixed

**Found by.** A tester of setting up and directing an exercise, on real processes.

**How it showed.** A file on AGD66, written again by Polars, was loaded 205 m from its place.

**Cause.** Arrow's schema was read only for durations.

**Fix.** Each `geoarrow` column's system is checked, unless the file names another column as its geometry.

**Tests.** `a_system_in_geoarrows_metadata_counts`.
