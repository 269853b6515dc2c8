# T43. A long event list took quadratic time

**State:** fixed

**Found by.** Files from GDAL, pandas and LibreOffice, tried against `89dbdb8d`.

**How it showed.** Checking 100,000 rows took 16 to 20 s.

**Cause.** Each row searched all the rows above it.

**Fix.** Rows are found by number in a hash map. [The figures](../tables.md#what-it-costs).

**Cost.** None.

**Tests.** `a_very_long_list_is_checked_to_its_last_row`, which checks the result and not the time.
