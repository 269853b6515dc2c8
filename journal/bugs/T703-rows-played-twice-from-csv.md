# T703. A workbook's rows were played again once it was saved as CSV

**State:** fixed

**Found by.** A tester of setting up and directing an exercise, on real processes.

**How it showed.** Rows were numbered with `=A2+0.1`. Two of three fires were lit twice.

**Cause.** The journal had row `1.2000000000000002`, and the CSV file row `1.2`. Any other change of a played row's number played it again too, such as `1-2` to `2-Jan`.

**Fix.** A row's number is rounded to 15 digits wherever it is read: in the list, after `@`, in the journal and in a cue's name. Rounding only the list would have played old journals' rows again.
An unsent row is refused if a played row with its command has left the list, and it was due when that was sent. The journal has no row's time, and to refuse every equal command would stop the next day's list.

**Tests.** `a_number_that_a_formula_gave_is_one_row_with_seventeen_digits_or_with_fifteen`, `a_played_row_is_not_played_again_under_any_other_number`.

**Attacked.** The first fix went by the copy's `valid_from`, which in a late region is before the row's time. It now goes by the answer's tick (`a_row_that_was_sent_to_a_late_region_is_not_played_again_under_another_number`).
