# T709. Ordinary files were refused

**State:** fixed

**Found by.** A tester of setting up and directing an exercise, on real processes.

**How it showed.** Parquet with gzip, LZ4 or Brotli was refused. So were the listed datums with a height, and GeoJSON's old way to name EPSG 4326.

**Cause.** The decoders had been left out, and only plain two-dimensional codes were listed.

**Fix.** The library's decoders are built in, and a system with a height is judged by its datum.

**Cost.** Five more crates.

**Tests.** `test_parquet_is_read_however_it_is_compressed`, `a_system_with_a_height_or_in_the_old_form_is_judged_by_its_datum`.
