# T60. A workbook's time of day, and its merged cells, were misread

**State:** fixed

**Found by.** A second reader, attacking [the reader of tables](../tables.md).

| how it showed | fix |
| --- | --- |
| `9:30 AM` played nine and a half hours after the start, and `5:00` after five hours. The same sheet as CSV was refused | A time counts only if it shows seconds and no AM or PM, or has a format such as `[h]:mm` in Excel |
| In `.ods`, a cue that was merged over two rows held only the first | The sheet's XML is read for its spans, which the library does not tell |
| A count of people that was merged over two rows was doubled | It is refused |

**Cost.** The library tells no formats for `.xls`, so a time there must be formatted as `[h]:mm:ss`. The sample `events.xls` was saved again in that way.

**Tests.** `a_time_that_could_mean_something_else_is_refused_with_advice`, `a_cue_that_is_merged_over_two_rows_of_an_open_document_holds_both`, `nobody_is_lost_or_doubled_by_how_a_sheet_was_edited`.
