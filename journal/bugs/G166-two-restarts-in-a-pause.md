# G166. A Python watch gave up at once at the second restart of its gateway in one pause

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** In a pause the gateway was restarted twice, 35 s apart, and each time was away for a second. The watch raised `UnavailableError` at the second stop, without trying again.

**Cause.** Its patience began at the first failure, and began anew only with an update (`python/src/baton/watch.py`). A watch that resumes in a pause gets none.

**Fix.** A gateway that takes up a watch says so at once, with the header `baton-world`. The patience begins anew after each call that had it. Without TLS the header counts only with the gateway's proof.

**Cost.** One header more on a gRPC watch.

**Tests.** `test_each_restart_of_the_gateway_in_one_pause_gets_the_whole_patience`, `test_a_real_gateway_shows_that_it_has_taken_up_a_watch`, and for the other side `test_a_gateway_that_stays_away_uses_the_patience_up`.

**Attacked.** A watch outlasted four restarts in one pause, and still gave up in time when the gateway stayed away. By reading, it tries for ever if a gateway takes up each call and then cuts it before an update.
