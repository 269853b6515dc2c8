# T1102. A call sign that a workbook showed as `007` loaded as `7`

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** Names were numbers with the formats `000`, `0.00` or `"Engine "0`. They loaded as bare numbers, so that `7.10` and `7.1` were one name. Saved as CSV, they loaded as shown.

**Cause.** A number's format was ignored, in a column of text too.

**Fix.** A name, type or tag is refused if its format adds zeros or words to it.

**Weighed.** To read it as it is shown needs all of Excel's rules for formats, and would rename the entities of a sheet that has two decimals throughout.
An event list's `number` is read as before, since a list that is under way must keep its rows' numbers.

**Cost.** A workbook in which such a format was not meant is refused until those cells are text.

**In `.xls`,** whose formats the library does not give, any number in those columns is refused: see [ambiguous cells](../ambiguous-cells.md).

**Tests.** `a_call_sign_is_not_stripped_of_what_its_format_shows`. It was seen to fail without the fix.
`a_call_sign_in_an_old_workbook_is_not_stripped_of_what_its_format_shows` failed before that was so for `.xls`.

**Attacked.** The first fix also refused 13 of 27 formats that add nothing, such as `[$-409]General` and `[Blue]0`. Colours, locales and spaces no longer count: `a_colour_a_locale_or_a_space_adds_nothing_to_a_number`.
Of 399 files from seven programs, none loaded wrongly that had loaded rightly.
The second fix still refused a space in quotes or a no-break space, and took `[>=100]0;000` for plain, since it read only the first section. A number is now judged by the first section whose condition it meets.
`a_quoted_space_adds_nothing_to_a_number` and `a_number_is_judged_by_the_section_whose_condition_it_meets` were seen to fail without that.
