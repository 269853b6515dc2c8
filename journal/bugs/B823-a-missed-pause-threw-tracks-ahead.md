# B823. A pause that a stalled bridge missed threw its tracks ahead

**State:** fixed

**Found by.** A tester of the bridges' fixes, on real processes.

**How it showed.** After a pause of 12 s, a truck was 80 m ahead, and stood.

**Cause.** The fix of B806 gave the pause back to a track's expiry, and not to the time at which it was heard.

**Fix.** Both move by the same time.

**Cost.** None.

**Tests.** `a_thing_does_not_go_on_in_a_pause_that_the_bridge_has_missed`.
