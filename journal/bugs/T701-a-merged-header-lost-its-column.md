# T701. A name that was merged over two rows of a header lost its column

**State:** fixed

**Found by.** A tester of setting up and directing an exercise, on real processes.

**How it showed.** `cue` was merged over both rows, and its rows played by themselves. The line of columns said `not used: none`. `depart_s` and `people` were lost in the same way, also from CSV.

**Cause.** Names came from one row, and a column with none was dropped.

**Fix.** `Heading` finds the names for CSV and workbooks alike. A place with no name takes the one above it, unless that is alone in its row, as a title is. The row below is part of the header if it names a further column and is empty under the needed ones.
A column with values and still no name is listed by its letter, and refused if it may be `cue` or `people`.
Filling merged cells first, as the report proposed, would have left CSV wrong. A value that a merged cell hides is no longer read either.

**Cost.** One more pass over a CSV file.

**Tests.** `a_header_of_two_rows_loses_no_column`, `a_column_with_values_and_no_name_is_listed_and_a_title_does_not_name_it`, `what_a_merged_cell_hides_is_not_read`, `a_row_waits_or_is_refused_if_the_name_of_its_cue_is_elsewhere_or_lost`.

**Attacked.** A tester found that the first fix took `Population,10` above pandas' row numbers for their name, refused a title wider than the header, and let a hint below `cue` replace it.
Now a row with a number is no part of a header, a name from above needs values below it, and a known name gives way only to a known one (`a_title_of_several_cells_names_no_column`). A repeated header of two rows is refused, and not skipped.
A second tester found that a group's `time` then replaced the table's own (`a_groups_column_does_not_take_the_place_of_the_tables_own`).
