# G81. An open quotation mark still dropped rows if another came below it

**State:** fixed

**Found by.** A second reader, attacking the fix of [G75](G75-rows-swallowed-by-a-quote.md).

**How it showed.** One description began with a quotation mark that was never closed, and a later one was `2" of rain`. The rows from the first to the second became one, and no error was given.
One mark was enough in a file whose lines end with a carriage return alone. And a sound row with a cell of two lines was refused if another of its cells had an inch mark.

**Cause.** [G75](G75-rows-swallowed-by-a-quote.md) only asked whether a row had an odd number of marks, and knew only line feeds.

**Fix.** A cell of several lines must be followed, whole, by the mark that closes it. Lines are counted however they end.

**Cost.** None. If the second stray mark is the last character of a cell in the same column, the file is correct CSV with one long cell. An event list is checked for that too: [G93](G93-two-ditto-marks.md).

**Tests.** `an_open_quotation_mark_is_found_whatever_marks_follow_it_and_however_lines_end`.

**Attacked.** A mark that was the whole of its cell still dropped the last row: [G84](G84-a-ditto-mark.md).
