# G104. Two ditto marks still merged rows in most columns, and a sound note was refused

**State:** fixed

**Found by.** A second reader, attacking the fix of [G93](G93-two-ditto-marks.md).

**How it showed.** By attacking [G93](G93-two-ditto-marks.md). Two rows of an event list still became one, with no error, if the marks were to the left of the number or the time, or in the last column.
A population file lost a settlement in the same way. And a note whose second line was `12,14,15,16` was refused, as if it were row 12.

**Cause.** The check looked only at the later lines of one cell, after the cell had been trimmed, and asked only for a number and a time.

**Fix.** `CsvFile` works out which rows the lines would make if a long cell were not quoted. It refuses a row if two of those have a cell for each column and look like rows:
with a number, a time or a cue, and a verb in an event list, and with both coordinates in a population file.

**Cost.** A note is refused if one of its lines is such a row, and the rest of its own row makes another. A row that lacks one of those parts, and so would be refused by itself, can still be swallowed by two marks.

**Tests.** `two_ditto_marks_are_found_in_whichever_column_they_are`, `a_note_with_a_line_of_numbers_is_not_taken_for_a_row`, `two_ditto_marks_do_not_drop_a_settlement`.

1,500 random lists, with their columns in any order, notes of several lines and ditto marks, were each either read whole or refused, and none without a stray mark was refused.

**Attacked.** The guides' event lists, inch marks, commands and radio logs of several lines, and 20,000 real places with addresses of three lines were all read, and the evacuation example ran.
Only a cell whose own lines are rows, such as a list of three coordinates on each line in a file of three columns, was refused, as the cost says.
