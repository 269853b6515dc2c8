# G1031. Some empty cells are refused, and one becomes data

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** An empty `vx_mps` or `vy_mps` failed its row, though only a key, a place or a tick may not be empty. In Python, `pd.NA` among numbers of dtype `object`
refused the table. So did `np.ma.masked` in a list of names or kinds, and among attributes it was stored as eight zero bytes.

**Cause.** The gateway took NaN for an empty cell only in an altitude or a heading. Python knew a mask only on a whole array, and left numbers to NumPy, which does not know `pd.NA`.

**Fix.** An empty velocity is the default, as a missing column is. Python counts `np.ma.masked`, `pd.NA` and `pd.NaT` as empty in every column.

**Cost.** A simulator that computes NaN for a velocity is no longer told so, and its entity stands where it was reported. An infinite one is still refused.

**Tests.** `test_an_empty_velocity_is_the_default` and `test_an_empty_cell_is_empty_in_any_column`, which were seen to fail without the fix.
