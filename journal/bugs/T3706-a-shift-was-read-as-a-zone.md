# T3706. A shift was read as a time and its zone, and a workbook's midnight as a whole day

**State:** fixed

**Found by.** A tester of the fixes.

**How it showed.** A token that was to last `2099-03-08 09:00-17:00` lasted until 02:00 on the next day. A midnight among other times gave 24 hours more from a workbook than from CSV.

**Cause.** The fix of T3160 took whatever followed a minus for an offset, and every midnight in a workbook for a day.

**Fix.** An offset is from -12:00 to +14:00, and nothing may follow it. A minus straight after hours and minutes is refused, unless a `T` comes before them. A workbook's midnight is a time if its format shows one and another row has another time.

**Other options.** The range alone would still take `08:00-12:00` and `22:00-06:00`. The format alone would end a day early each token from a pandas frame of days, which are all shown as midnights.

**Cost.** `2099-03-08 12:00-05:00` needs a space before its offset. The formats of `.xls` and `.ods` cannot be read, so a midnight there is a day.

**Tests.** Four cases of `test_a_table_that_is_not_understood_is_refused_with_the_cause` and one of `test_a_workbooks_midnight_is_a_time_if_it_shows_as_one_among_others` failed without the fix.
