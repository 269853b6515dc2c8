# T6. An export that was loaded into a new world put every entity in the wrong place

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A Parquet export was loaded into a world whose origin was 500 m further south. An engine that GeoJSON placed 597 m north of it stood at 99 m, with no word.

**Cause.** An export has both degrees and metres, and the importer preferred the metres, which were from the old origin.

**Fix.** Degrees count if a row has both, as they do in a population file.

**Cost.** A file that has both, and means the metres, must drop its degrees.

**Tests.** `an_export_keeps_its_places_on_earth_in_a_world_with_another_origin`.

**Attacked.** A line across the date line gave the same world as GeoJSON, as GeoParquet and as columns, with wrong metres beside the degrees, under two origins.
Places outside the new world, and GeoParquet in Mercator metres, are refused with their row. A GeoJSON export was not exact at the world's edge: [T17](T17-export-at-the-edge.md).
