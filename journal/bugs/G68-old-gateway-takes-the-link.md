# G68. A gateway that was stopping removed the next one's link to its tokens

**State:** fixed

**Found by.** Not recorded.

**How it showed.** A gateway was restarted while it had a request in hand. The new one started at once, and the old one ended a moment later. Python's `connect()` then
found no token, until the next restart.

**Cause.** A gateway frees its port when it begins to stop, and removed the link only at its end, up to three seconds later.

**Fix.** It removes the link before it frees the port.

**Cost.** None.

**Tests.** `test_a_gateway_that_is_slow_to_stop_leaves_the_next_ones_link`.

**Attacked.** By reading, and by restarts with SIGTERM and SIGKILL on one port under load. Nothing was found.
