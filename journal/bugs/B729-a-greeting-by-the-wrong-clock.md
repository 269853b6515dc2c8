# B729. A TAK bridge whose machine's clock was ahead dropped the server's greeting

**State:** fixed

**Found by.** A tester of the clients and connectors.

**How it showed.** Five fires with an hour to live were stale to a bridge that was two hours ahead.

**Cause.** It judged events by its own clock until the servers had told it the time.

**Fix.** It reads no event before that.

**Cost.** A bridge that starts while no server answers leaves events in its socket until one does.

**Tests.** `test_a_greeting_waits_for_the_servers_time_and_is_carried_on_to_it`.
