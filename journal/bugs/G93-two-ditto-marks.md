# G93. Two ditto marks gave one row of an event list the command of the next

**State:** fixed

**Found by.** A second reader, attacking the fix of [G84](G84-a-ditto-mark.md).

**How it showed.** By attacking [G84](G84-a-ditto-mark.md). Two rows each had `"` as their description. They became one row, with the time of the first and the command of the second, and no error was given.

**Cause.** Two marks in one column are correct CSV for a cell of several lines.

**Fix.** A row is refused if two of its lines could each be a row. [G104](G104-ditto-marks-in-other-columns.md) has the rule.

**Cost.** A description that quotes a whole row on a line of its own may be refused.

**Tests.** `two_ditto_marks_do_not_give_one_row_the_command_of_the_next`.

**Attacked.** The first rule missed marks in the last column and to the left of the time, and refused a note with a line of numbers: G104.
