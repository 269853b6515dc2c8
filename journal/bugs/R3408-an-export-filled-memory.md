# R3408. An export of a tiny world took gigabytes

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** An export of 4.5 minutes of 100 entities, with 4 KiB of attributes each, took 4,340 MiB as Parquet and 6,693 MiB as GeoJSON.

**Cause.** A batch was 524,288 rows whatever their size, and was copied several times.

**Fix.** A batch also ends at 32 MiB of attributes, keys and labels. That depends only on the rows, so one recording still gives one file.

**Cost.** Parquet's groups of such rows are shorter.

**Tests.** `test_an_export_of_long_attributes_takes_little_memory`.
