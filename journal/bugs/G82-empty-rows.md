# G82. A spreadsheet's empty row was refused

**State:** fixed

**Found by.** Not recorded.

**How it showed.** A spreadsheet writes a blank line as `,,`. An event list with one was refused for the row's `number`, and a population file for its place.

**Cause.** Only lines with nothing at all on them were skipped.

**Fix.** `CsvFile` skips every row whose cells are all empty. The lines below keep their numbers.

**Cost.** None.

**Tests.** `the_empty_rows_of_a_spreadsheet_are_skipped`.

**Attacked.** 150 random event lists of 300 rows from a CSV writer, with columns that have no name and with marks, commas and line breaks in their cells, were all read whole.
