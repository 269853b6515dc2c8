# T706. `1.200` was read as 1.2 in CSV with commas

**State:** fixed

**Found by.** A tester of setting up and directing an exercise, on real processes.

**How it showed.** Engines at `1.200` and `800` were loaded at 1.2 m and 800 m. The documents say that such a file is refused.

**Cause.** A comma between cells was taken to show a decimal point.

**Fix.** That rule is gone.

**Cost.** A file whose every fraction has three decimals, and a whole part from 1 to 999, is refused where the column's range allows both readings.

**Tests.** `commas_between_the_cells_do_not_say_what_a_point_means`.

**Attacked.** A speed of `1.389` beside `150.101` was then refused. Degrees have no thousands, so they now show the decimal mark.
