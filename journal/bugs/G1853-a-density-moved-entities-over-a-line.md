# G1853. A density counted an entity in the next cell

**State:** fixed

**Found by.** `tests/wide_faults.py`, which holds each cell against a recording. Format 10 had it too.

**How it showed.** In a grid that is made from entities, one that stood on the line between two cells, or up to 15 mm past it, was counted in the cell before. Round coordinates are often on such a line. The sum was right.

**Cause.** A count kept each place in 65,536ths of its region, rounded down.

**Fix.** It keeps the exact place, in eight bytes where it took six. The test is `one_that_stands_on_the_line_between_two_cells_is_not_moved_over_it`.
