# T3321. A second header with swapped columns or an alias is read as people

**State:** fixed in part

**Found by.** A tester of the fixes to bridges, tables and the gateway's budget.

**How it showed.** In a table with no roles, a later `units,name` made commanders called `units` and `Car`, dropped Bob, and exited with 0.
Seen once each: a workbook's midnight gives 24 hours more than CSV if its format is `h.mm`, and a copied shape that was named by `--name-from` overwrites its original when it is drawn with no option.

**Cause.** A repeated header is recognised only by the place and spelling of its cells.

**Fix.** A row is a header by the rule that finds the first: it names the columns that are needed. It is skipped if it names the same columns in the same places, however they are spelt, and otherwise the table is refused.
A second header that lacked one of the first's columns was read as a person too.

**Left.** A row that lacks a needed name, such as `Name,Appliances`, is no header, and is read as a person. The two faults that were seen once were not looked into.

**Cost.** A row with no number in it has its cells matched against the columns' names.

**Tests.** `test_a_second_header_makes_nobody_a_commander`, three cases of `test_a_table_that_is_not_understood_is_refused_with_the_cause`, and `a_second_header_is_skipped_only_if_it_names_no_further_column`.
`test_nor_does_a_second_header_that_lacks_a_needed_name` is expected to fail.
