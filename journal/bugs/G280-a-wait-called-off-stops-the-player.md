# G280. Calling off a wait stopped an event list's player

**State:** fixed

**Found by.** Reading [the rules for copies](../one-copy.md), before they were released.

**How it showed.** In a scripted test. An entity crossed a border to and fro, and then settled. The client sent nothing more, so a player would have stopped for every row.

**Cause.** A client that writes ahead held every list until its caller had confirmed the copies in it. A list with only a `StopWaiting` has no copy, so nothing was confirmed.

**Fix.** Lists are held only if they have a copy to write down.

**Tests.** `a_wait_that_is_called_off_does_not_stop_a_client_that_writes_ahead`.
