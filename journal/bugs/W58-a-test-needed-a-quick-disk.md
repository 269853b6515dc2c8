# W58. A test needed its servers to keep up with 1,000 ticks a second

**State:** fixed

**Found by.** A test that failed twice on a busy machine.

**How it showed.** In `a_row_for_an_entity_whose_retirement_is_forgotten_ends` the row did not end within a minute. With `strace` adding 25 ms to every sync it fails too, and with 10 ms it passes.

**Cause.** The test was wrong. It ran the clock at 1,000 ticks a second, so that a command would expire in 12 s. A block holds at most 40 ticks, so a group that takes over 40 ms for one falls further behind for ever.
The player rejects the row only once a search has shown that its entity is gone, and a region that is far behind answers none in time.

**Fix.** The clock runs fast only for a little longer than the life of the command. The test then waits while the region plays those ticks, and for the row. It now passes with 100 ms added to every sync.
It allows the row to be sent once, where it had allowed twice.

**Cost.** None.

**Tests.** That one.

**Attacked.** A second reader agreed that the speed served only to make the command expire, and found the test stricter.
