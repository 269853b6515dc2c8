# G75. An open quotation mark silently dropped rows of an event list

**State:** fixed

**Found by.** Not recorded.

**How it showed.** A description began with a quotation mark that was never closed. All the rows below it became part of that description, so `baton inject` would play none of them, and `--report` exited with 0.
Also, in a list or a population file with Windows line breaks or blank lines, a bad row was named by a line above its own. GeoJSON that began with a byte order mark was refused.

**Cause.** The CSV reader lets a quoted cell run to the end of the file, and gives a row the line on which the row before it ended.

**Fix.** Both kinds of file are read by `CsvFile`. It refuses a cell of several lines whose quotation mark is not closed, and counts lines from the row's first character. GeoJSON may begin with the mark.

**Cost.** None.

**Tests.** `an_open_quotation_mark_does_not_swallow_the_rows_below_it`, `files_from_windows_are_read_and_their_bad_rows_named_by_the_right_line`.

**Attacked.** A second stray mark hid the first, and the rule has been replaced: [G81](G81-two-stray-quotation-marks.md). Both tests fail without the fix.
