# T708. An admitted agency could not use names in its list

**State:** fixed

**Found by.** A tester of setting up and directing an exercise, on real processes.

**How it showed.** `parks/genesis/0.bin: No such file or directory`, for a name that a row above spawned.

**Cause.** Genesis was read before the rows were looked at.

**Fix.** Rows come first. An agency that was admitted later had nothing at the start, so it never reads genesis.

**Tests.** `a_name_that_a_row_spawns_needs_no_genesis`.
