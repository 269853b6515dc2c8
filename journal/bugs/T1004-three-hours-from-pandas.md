# T1004. Three hours from pandas were an eighth of a second

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A workbook whose durations were all multiples of three hours loaded them as fractions of a second.

**Cause.** pandas writes a duration as a number of days. Those were known by having more than three decimals, which 0.125 has not.

**Fix.** In a column of seconds, such a number is refused if it is formatted to show no decimals, as pandas does it.

**Second fix.** Durations of a day or more still loaded as seconds, and so did multiples of 432 s, as a second tester found with 36 minutes. So did those of Polars, and of pandas in `.ods`. Each library leaves a sign:

| writer | a duration | its other numbers |
| --- | --- | --- |
| pandas, `.xlsx` | has the format `0` | have none |
| Polars | has no format | have one of two |
| pandas, `.ods` | is stored as a float, such as `2.0` | so are floats, but not integers |

A number with its writer's sign is refused, unless the column has a number that is too large to be days: above 20 for `depart_s`, and above 1 for `turn_s`. A whole number is refused only while no spreadsheet has saved the file,
since people choose the format `0` too, and then see the number that is read. In any workbook, a column of such small numbers is also refused for one like 1.01388…, which is whole seconds only if it counts days.

**Cost.** Some columns of a few true seconds are refused: floats that pandas wrote to `.ods`, numbers to which a script gave the format `0`, fractions which that format hides, and thirds. The message says to save the column as text, which is right for either meaning.

**What is left.** Multiples of 432 s in `.xls`, which pandas wrote until its version 2, and whose formats the library does not give. A file that a spreadsheet has saved again has lost the signs, except for fractions in pandas' `.xlsx`.
And a column with a duration beyond the column's range is taken for seconds, unless it has one under a day that is known by its value.

**Tests.** `three_hours_from_pandas_are_not_taken_for_an_eighth_of_a_second`. Its file loaded without the fix.
`a_day_and_a_half_from_pandas_is_not_taken_for_a_second_and_a_half` was seen to fail without the second, and `a_few_seconds_are_not_taken_for_days` guards its bounds.

**Third fix.** One rule replaces the writers' signs, in every kind of workbook: see [ambiguous cells](../ambiguous-cells.md).
`three_hours_in_an_old_workbook_are_not_taken_for_an_eighth_of_a_second` failed before it.

**Fourth fix.** That rule read days as seconds if they were out of range, or whole and beside such a number. The writers' marks now count whatever the number's size.
`whole_days_are_refused_beside_a_number_that_is_out_of_range_as_days` has files that loaded before it.
