# T901. More ordinary files were refused

**State:** fixed

**Found by.** A tester of setting up and directing an exercise, with [T709](T709-ordinary-files-were-refused.md).

**How it showed.** DuckDB's interval, pandas' `0 days 00:20:00`, tags as a list in Parquet, and `EPSG:4326+5773` or its URN were each refused.

**Cause.** None had a reader, and the library's reader of rows panics on an interval.

**Fix.** Each is read. Intervals are read by column, and one with months is refused, since they have no fixed length.

**Not bugs.** The manual now says each of these.

| | why |
| --- | --- |
| A short row of CSV is refused | It cannot be told from one that has lost a cell in its middle, or from a file that is cut short. The message blamed quotation marks, and now names the cause. |
| A `type` of `NA` is no type | That is how R writes a missing text, and how pandas reads one. To keep it would give a type to every such row. |
| Hidden rows are read | A filter hides rows too, so leaving them out would drop events in silence. The same sheet saved as CSV has them. |

**Tests.** `test_an_interval_and_a_list_in_parquet_load_as_their_texts_do`, `a_system_with_a_height_or_in_the_old_form_is_judged_by_its_datum`.

**Attacked.** A tester found that the same list in pandas' CSV gave the tags `['a'` and `'b']`. It is now read as a list, which `a_label_is_read_apart_from_the_attributes` was seen to need, and so are [other programs' lists](T1000-printed-lists-of-tags.md). A bare `0 days` is refused.
