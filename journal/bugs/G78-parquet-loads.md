# G78. A Parquet load took infinity for an empty cell

**State:** fixed

**Found by.** Not recorded.

**How it showed.** An entity whose `depart_s` was infinite, as for one that never leaves, was loaded to leave at once. And a file that was compressed with gzip, LZ4 or Brotli got "row 1: Disabled feature at compile time".

**Cause.** Every number that JSON cannot hold became null, though only NaN stands for an empty cell. The other message was the library's.

**Fix.** An infinite number is refused with its column and row. A file with another compression is told to use Snappy or Zstandard.

**Cost.** None.

**Tests.** `test_an_infinite_number_in_parquet_is_not_taken_for_an_empty_cell`. Since [T709](T709-ordinary-files-were-refused.md), those compressions are read.

**Attacked.** Some thirty files from DuckDB were loaded, with both infinities, floats, decimals, huge integers, dates, infinite timestamps, lists and other compressions. Each was read rightly, or refused with its reason.
