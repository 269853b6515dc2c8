# T704. Formulas that were never calculated were read as 0, or as empty

**State:** fixed

**Found by.** A tester of setting up and directing an exercise, on real processes.

**How it showed.** In a list from XlsxWriter, a row for two hours later and one that needed a cue both played at the start.

**Cause.** XlsxWriter saves 0 as each result, and marks the workbook `fullCalcOnLoad`. xlwt and odfpy save nothing, and only `.xlsx` was checked for that.

**Fix.** With that mark, a result of 0 is refused. In `.ods` a formula with no value and no text is. In `.xls` no result looks like empty text, so formulas are refused if all of a sheet's are empty.

**Cost.** A true 0 that was given to XlsxWriter is refused too, and so is an `.xls` whose every formula gives empty text.

**Tests.** `a_formula_that_was_never_worked_out_is_not_read_as_zero_or_empty`.

**Attacked.** The first fix missed a 0 that is formatted as a time, and XlsxWriter's manual mode. Both are in the test now.
