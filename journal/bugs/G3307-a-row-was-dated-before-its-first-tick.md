# G3307. A report was dated before its first tick, and lost to the one that it was waiting out

**State:** fixed

**Found by.** A tester who checked histories of writes that are given up.

**How it showed.** The later report succeeded as `superseded`, and the truck stayed where the given-up one had put it.

**Cause.** A call is let in before its first tick while the clock seems to stand still. If the clock had gone on, or went on before the body came, its rows were dated by that moment.

**Fix.** Rows with no ticks are dated only once the first tick is the next, by a fresh schedule. If that stands still, the call is refused. Dating them ahead instead would have failed those over the limit on rows from the future.

**Cost.** None.

**Tests.** `test_a_row_that_is_let_in_during_a_pause_is_not_dated_before_its_first_tick`, which holds the body back until the resume.
