# B805. A busy page said that the gateway had stopped answering

**State:** fixed

**Found by.** A tester of the map, in Chromium.

**How it showed.** The log said so just after the page had loaded, on a busy machine.

**Cause.** The timer for silence ran out while the page drew, and fired before the answer was read.

**Fix.** The three seconds are two timers in a row, so a page that is busy past the first still has the second.

**Tests.** `test_a_page_that_was_busy_does_not_blame_the_gateway`.
