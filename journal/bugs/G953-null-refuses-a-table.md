# G953. One `null` among the names refuses a whole JSON table

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** A table of reports with `null` in `name`, `type`, `tags`, `priority`, `kind` or `attributes` was refused as `invalid`. That is how pandas writes an empty cell.

**Cause.** Only columns of numbers took `null`.

**Fix.** In those columns `null` gives the default, and a lone `null` is no column. A `null` among keys or ticks is still refused, by the column's name, as in Python. To date such a row now would let it supersede every row that has a date.

**Cost.** None.

**Tests.** `test_null_is_an_empty_cell_of_a_json_table`, which was seen to fail without the fix.
