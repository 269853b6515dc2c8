# B1022. After a short outage, things that had gone stale were shown

**State:** fixed

**Found by.** A tester of the bridges' fixes.

**How it showed.** All servers were off for 25 s, and the clock caught up. A TAK crew that had gone stale meanwhile stayed for 9.5 s more. Another, which came and went within the outage, got an entity for 11 s. It came with the fix of B1000.

**Cause.** The wait for the servers counted as a stall, after which each thing gets up to 12 s to be heard again. But the bridge had been hearing its source throughout.

**Fix.** It still gives back any time for which the clock stood. It is taken to have been deaf only for the part of the wait in which its own timer did not run.

**Cost.** A bridge that loses its source and its servers together removes what has gone stale as soon as it is back, as it did before B1000's fix.

**Tests.** `test_what_goes_stale_while_the_servers_are_off_gets_no_entity`, which was seen to fail without the fix.
