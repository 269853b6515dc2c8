# T3321. A second header with swapped columns or an alias is read as people

**State:** open

**Found by.** A tester of the fixes to bridges, tables and the gateway's budget.

**How it showed.** In a table with no roles, a later `units,name` made commanders called `units` and `Car`, dropped Bob, and exited with 0.
Seen once each: a workbook's midnight gives 24 hours more than CSV if its format is `h.mm`, and a copied shape that was named by `--name-from` overwrites its original when it is drawn with no option.

**Cause.** A repeated header is recognised only by the place and spelling of its cells.

**Proposed fix.** Refuse a row whose cells all name columns.

**Tests.** `test_a_second_header_makes_nobody_a_commander` is expected to fail. The two that were seen once have none.
