# G83. A Parquet load gave entities their names in hex

**State:** fixed

**Found by.** Not recorded.

**How it showed.** A file's column `name` held bytes that were not marked as text, as some writers leave it. An entity called `Ann` was loaded as `416e6e`.

**Cause.** Every column of bytes was turned into hex, though only `attributes` is turned back.

**Fix.** The bytes of any other column are read as text, and refused if they are not UTF-8.

**Cost.** None.

**Tests.** `test_a_name_that_parquet_holds_as_bytes_is_loaded_as_its_text`.

**Attacked.** Read only. Nothing was found.
