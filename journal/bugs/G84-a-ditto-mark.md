# G84. A ditto mark dropped the last row of a CSV file

**State:** fixed

**Found by.** A second reader, attacking the fix of [G81](G81-two-stray-quotation-marks.md).

**How it showed.** By attacking [G81](G81-two-stray-quotation-marks.md). The description of an event list's last row but one was `"`. The last row became that description, and no error was given.

**Cause.** Cells were trimmed before they were searched for line breaks. Both breaks of this cell were at its ends, so it looked like one line.

**Fix.** `CsvFile` looks first, and trims afterwards.

**Cost.** A mark that is left open in the last row itself is now refused too, if a line break follows it. No spreadsheet writes that.

**Tests.** `a_ditto_mark_does_not_swallow_the_last_row`.

**Attacked.** 2,500 random lists with stray marks and all three kinds of line end were held against Python's strict reader. No sound list was refused, and one mark alone never lost a row. Two in one column did: [G93](G93-two-ditto-marks.md).
