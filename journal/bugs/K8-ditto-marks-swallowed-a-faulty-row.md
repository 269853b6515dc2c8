# K8. Two ditto marks swallowed a faulty row

**State:** fixed

**Found by.** A reader of the journal.

**How it showed.** A row with no number, a bad time or a misspelt verb vanished into the note of the row above, with no error.

**Cause.** [G104](G104-ditto-marks-in-other-columns.md)'s check took a line for a row only if all its parts were sound.

**Fix.** Two marks that are each alone in a cell are refused whatever else the lines hold. That serves loads and populations too.
Taking two sound parts of three for a row was tried first, and refused a sound note. A stray mark beside other text, in a row that is also faulty, cannot be told from the end of a note.
The other half of K8 is no bug. `NAME.ids.csv` has the name `007` as it is, and CSV has no way to make a spreadsheet keep it that would not change it for programs.

**Tests.** `two_ditto_marks_do_not_swallow_a_row_with_a_faulty_part`.

**Attacked.** The first fix also demanded lines as wide as the table. It missed a row with a cell too many, and refused a note that began and ended with a line break.
