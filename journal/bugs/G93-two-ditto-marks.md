# G93. Two ditto marks gave one row of an event list the command of the next

**State:** fixed

**How it showed.** By attacking [G84](G84-a-ditto-mark.md). Two rows each had `"` as their description. They became one row, with the time of the first and the command of the second, and no error was given.

**Cause.** Two marks in one column are correct CSV for a cell of several lines.

**Fix.** An event list is refused if a later line of a cell begins as a row does: it has a number, and a time or a cue, in their columns.

**Cost.** A description that quotes a whole row on a line of its own is refused. Rows can still merge if the marks are in a column to the left of the number or the time.

**Tests.** `two_ditto_marks_do_not_give_one_row_the_command_of_the_next`.
