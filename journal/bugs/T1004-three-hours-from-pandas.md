# T1004. Three hours from pandas were an eighth of a second

**State:** fixed in `.xlsx`

**Found by.** A tester of the operator's tools.

**How it showed.** A workbook whose durations were all multiples of three hours loaded them as fractions of a second.

**Cause.** pandas writes a duration as a number of days. Those were known by having more than three decimals, which 0.125 has not.

**Fix.** In a column of seconds, such a number is refused if it is formatted to show no decimals, as pandas does it.

**What is left.** Durations that are all a day or more, and other kinds of workbook, whose formats the library does not give.

**Tests.** `three_hours_from_pandas_are_not_taken_for_an_eighth_of_a_second`. Its file loaded without the fix.
`a_day_and_a_half_from_pandas_is_not_taken_for_a_second_and_a_half` is expected to fail.
