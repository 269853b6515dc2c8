# F4060. A test of the player took a second copy for a second row

**State:** fixed

**Found by.** CI, on a machine with ten threads to a core.

**How it showed.** `a_vehicle_is_not_commanded_until_the_earlier_rows_that_board_it_have_ended` found four `sent` lines before the first `ended`, and expected two.

**Cause.** The journal has a line for each copy of a command, and a row whose answer is slow is sent again. The vehicle's row did go after both others had ended.

**Fix.** The test looks at each row's first copy. A vehicle's row that goes early still fails it.

**Cost.** None.

**Tests.** That test.
