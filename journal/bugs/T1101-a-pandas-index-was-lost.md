# T1101. An index of evenly spaced numbers was lost from Parquet

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A frame was indexed by call signs 101, 102 and 103, or by departures at 600, 1200 and 1800 s. Its entities loaded with no names, or all left at once, and no column was listed as unused.

**Cause.** pandas 3 makes a `RangeIndex` of such a column, and keeps that only in the file's metadata.

**Fix.** A range with a name is read as a column. If its length is not the file's, as after PyArrow has dropped rows, its values are lost, and a reader that needs them refuses the file.

**Tests.** `an_index_that_pandas_keeps_in_the_metadata_is_read_as_a_column`. It was seen to fail without the fix.
