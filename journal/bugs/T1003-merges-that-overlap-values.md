# T1003. pandas' merged cells in .ods overwrote other rows

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A frame with an index of two columns was saved as `.ods`. Its fires and aircraft loaded as people.

**Cause.** pandas writes a merge's last row in place of its length. The cells that it then reaches over are not marked as covered, and their values were replaced.

**Fix.** Such a file is refused, with the row and the remedy. Cutting the merge short would still fill empty cells that it was never meant to cover.

**Tests.** `a_merge_that_reaches_over_a_cell_which_is_not_covered_is_refused`. It was seen to fail without the fix.
