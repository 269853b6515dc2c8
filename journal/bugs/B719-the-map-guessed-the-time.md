# B719. The map showed tick 0 when its gateway did not know the time

**State:** fixed

**Found by.** A tester of the map, in Chromium.

**How it showed.** With the servers off and a new gateway, a paused world was at T+00:00:00.

**Cause.** The header and the log showed `tick_due`, which is a guess while the status has no clock.

**Fix.** They show a question mark.

**Cost.** None.

**Tests.** `test_a_gateway_that_has_heard_no_server_shows_no_time`.
