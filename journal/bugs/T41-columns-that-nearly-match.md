# T41. A column whose name nearly matched was dropped

**State:** fixed

**Found by.** Files from GDAL, pandas and LibreOffice, tried against `89dbdb8d`.

**How it showed.** `Name`, `Agency`, `To_Lon` and `Depart_s` were ignored, as was `heading_deg` with no plan. A count called `population` made 17,505 people into 4. Semicolons, `1200.0` and numbers as text were refused.

**Cause.** Names and numbers had one spelling, and a default stood in for a column that was not found.

**Fix.** [One reader](../tables.md) takes the usual spellings, refuses a column that may be a missing one, and prints which it used.

**Cost.** A population with an unrelated column of numbers now needs a column `people`.

**Tests.** `csv_is_read_however_it_was_saved`, `a_row_that_could_mean_two_things_is_refused`, `a_count_that_is_in_doubt_is_not_taken_for_one_person`, `it_says_which_columns_it_used_and_which_it_did_not`. Two older cases that demanded a refusal now demand the right value: a speed of `"9"`, and a column `cue?`.

**Attacked.** See [T60](T60-what-a-workbook-shows.md) and [T61](T61-what-leniency-let-in.md). The two changed cases are as strict: `fast` is still refused, and `Cue?` must be read as the cue. The test of populations moved with every case.
