# G185. The gateway's status was a second older than promised while a server hung

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** With one of four servers stopped by a signal, `/v1/status` was up to 21 ticks behind a command that the same gateway had acknowledged before the request. It is promised to be at most half a second old.

**Cause.** A survey was shared for half a second from its end, and it waits a second for a silent server (`gateway/src/status.rs`).

**Fix.** A survey serves those who asked within half a second of its beginning. The others share the next.

**Cost.** While a server hangs, a request can take a second and a half, where it took up to one.

**Tests.** `a_survey_that_has_waited_for_silent_servers_serves_only_those_who_waited_with_it`.

**Attacked.** With a server hung, `tick_due` was never more than 10 ticks behind an acknowledged command in 755 reads. The slowest request took 1.32 s.
A region's own tick was up to 15 behind, against 11 with no server hung. The machine was very busy, and the cause was not found.
