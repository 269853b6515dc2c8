# G1031. Some empty cells are refused, and one becomes data

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** In Python, `pd.NA` among numbers of dtype `object` refused the table. So did `np.ma.masked` in a list of names or kinds, and among attributes it was stored as eight zero bytes.
An empty velocity failed its row, though reports.md said that only "a key, a place or a tick may not be empty".

**Cause.** Python knew a mask only on a whole array, and left numbers to NumPy, which does not know `pd.NA`.

**Fix.** Python counts `np.ma.masked`, `pd.NA` and `pd.NaT` as empty in every column.

**Withdrawn.** A first fix took an empty velocity for 0. A second reader held that against promise 106: a missing value is never taken for zero. So it is refused, as in format 9,
and the sentence of reports.md, which no release had, now names the velocity too.

**Tests.** `test_an_empty_cell_is_empty_in_any_column` was seen to fail without the fix. `test_an_empty_velocity_is_never_taken_for_zero` keeps the promise.
A reader who wrote neither change agreed that the new sentence weakens no promise.
