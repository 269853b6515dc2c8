# T43. A long event list took quadratic time

**State:** fixed

**Found by.** Files from GDAL, pandas and LibreOffice, tried against `89dbdb8d`.

**How it showed.** Checking 100,000 rows took 16 to 20 s. Playing 20,000 that were due together took 23 s, and ten times fewer took 0.8 s.

**Cause.** Each row searched all the rows above it. The player sorted all the due rows after each answer.

**Fix.** Rows are found by number in a hash map. [The figures](../tables.md#what-it-costs).
The player takes every answer that has come before it looks again, which does most: 2,000, 20,000 and 100,000 rows then took 0.23, 2.5 and 16.6 s of its own CPU, without the kernel's.
`Waiting` keeps the rows in their turn, which made that 0.24, 2.3 and 10.9 s, and left the 47 s of wall time as it was. Each is one run, on a busy machine.
A look still passes over each due row that is held back, or that needs a cue.

**Cost.** None.

**Tests.** `a_very_long_list_is_checked_to_its_last_row`, which checks the result and not the time; `a_pass_merges_cues_with_times_and_asks_only_about_rows_that_need_a_cue`.

**Attacked.** Checking 10,000 rows took 0.07 s of CPU, and 100,000 took 0.70.
