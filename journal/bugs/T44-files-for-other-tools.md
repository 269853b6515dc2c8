# T44. Other tools misread what Baton wrote

**State:** fixed

**Found by.** Files from GDAL, pandas and LibreOffice, tried against `89dbdb8d`.

**How it showed.** GeoPandas refused an export, and GDAL saw no geometry in it. LibreOffice showed 2 for the name `=1+1` in the list of ids.

**Cause.** The export was plain Parquet, and names went into CSV as they were.

**Fix.** An export is GeoParquet 1.1, with its old columns too. A name that begins as a formula does gets an apostrophe before it.

**Cost.** A [larger export](../tables.md#what-it-costs).

**Tests.** `test_an_export_is_geoparquet_with_a_point_for_each_row`, `a_name_is_no_formula_in_the_list_of_ids`.

**Attacked.** `=1+1` came out as `'=1+1`. `007` is left as it is, so a spreadsheet shows 7.
