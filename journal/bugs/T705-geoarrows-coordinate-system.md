# T705. A coordinate system in GeoArrow's metadata was ignored

**State:** fixed

**Found by.** A tester of setting up and directing an exercise, on real processes.

**How it showed.** A file on AGD66, written again by Polars, was loaded 205 m from its place.

**Cause.** Arrow's schema was read only for durations.

**Fix.** The system of the `geoarrow` column that is read is checked, or of all if none is. A first fix checked too many, and refused a file for a geometry that was not used.

**Tests.** `a_system_in_geoarrows_metadata_counts`.
