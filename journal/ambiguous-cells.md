# Cells that can mean two things

## Durations in a workbook (T1004)

pandas and Polars write a duration as a bare number of days. The importer guessed the writer from formats and metadata, which failed for `.xls` and for any file that a spreadsheet had saved again.

**The rule.** A number that would be in range as days is refused, unless it is whole and its column has a number that would not be. The message gives both readings.

| option | why not |
| --- | --- |
| Refuse every bare number, unless an option gives the unit. | `1200` in `depart_s` cannot be days, and is what most people type. |
| Judge each cell alone. | `0, 10, 20, … 600` would be refused. |
| Judge only the column. | After one cell has been put right, `0.125` below it would load as seconds. |

**Cost.** A column with only numbers up to 20, or any fraction under 20, is refused though it was typed as seconds. **What is left:** days are read as seconds if they are out of the column's range, or whole and beside such a number.

**A wrong guess.** The library gives whole numbers in `.xls` as another type, which was turned into text, and so passed both this rule and the next.

## Numbers as names in `.xls` (T1102)

The library does not give that format's number formats, so `7` may be shown as `007`. Such a cell is refused, and the rest of the file is read as before. Reading the formats would take a second parser of a format that its maker has left.

## Tags

GDAL prints the list of one tag as `(1:north)`, and people write a scale as `(1:100)`. With no letter after the colon it is now kept as it stands, which loses nothing if GDAL did write it.
An unquoted `None`, `null`, `nan` or `NA` in a printed list is a missing item, and so is `null` in GeoJSON. Dropping printed lists altogether would have broken files from pandas, DuckDB and PostgreSQL that load rightly.

## Joined and compressed files

A repeated header was skipped only if it was the same, unquoted, and on a line of its own. Excel begins each file with a byte order mark, so a mark that a header follows now begins a new table, with its own title, separator and columns.
A file that begins with gzip's two bytes is unpacked. It was told to be saved as UTF-8.

## Changed tests

| test | change |
| --- | --- |
| `a_few_seconds_are_not_taken_for_days` | Replaced by `a_few_seconds_are_read_once_they_cannot_be_days`. Its two files, with a lone `1.5` and a lone `2`, are now refused: that is the cost above |
| `a_duration_that_pandas_wrote_in_days_is_not_read_as_seconds` | has the new words |
| The two that were expected to fail for `.xls` | demand the refusal and its cause |

## A second look at durations

The rule above read pandas' 0, 2, 30 and 600 days as seconds, and refused a typed 0, 5, 10. Size cannot tell them apart, so the writers' marks are back, and no size excuses a marked number.
In `.xlsx` the marks outlast a spreadsheet's save, so an unmarked whole number is read there. pandas' `.xls` is known by the writer's name in it.

**Cost.** A person's number with the format `0` is refused, since it has the bytes of a duration from pandas that was saved again. So are pandas' floats in `.ods`, and any seconds in its `.xls`.
**What is left** is a file whose marks have been removed, which is in the limits. No file was saved again by a real spreadsheet for this: openpyxl stood in for one.

| test | change | as strict? |
| --- | --- | --- |
| `a_day_and_a_half_from_pandas_…` | 1,200 days are refused, where they had to load as seconds | Stricter |
| `a_few_seconds_are_read_once_…` | a typed 2 must load, where a typed 20 had to be refused | It demands the right answer in place of a refusal |
| Those in the table above | read again | Yes. The refusal of a lone typed `2` is undone |

A third reader checked the first two rows against the change, and agrees.
