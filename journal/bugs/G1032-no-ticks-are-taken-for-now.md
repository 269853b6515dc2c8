# G1032. JSON's `"tick": []` is taken for now

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** Reports or removals with keys and `"tick": []` were dated now, and so superseded every row that had a date. Python refuses such a table.

**Cause.** JSON is read into protobuf's message, where a column with no cells is the same as none.

**Fix.** It is refused, as a column of any other wrong length is, unless the table has no rows. Other columns with no cells still give their defaults, as `report.proto` says.

**Cost.** The JSON of a table with no ticks is scanned once more.

**Tests.** `test_a_column_of_no_ticks_is_not_taken_for_now`, which was seen to fail without the fix.
