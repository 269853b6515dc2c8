# G7. One agency's servers could all but stop another agency's client

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** Forty servers of one agency sent well-signed schedules by turns. Three commands to a sound region then took 52 s and 72 s.

**Cause.** The client dealt with all that it had read before it did anything else, and nothing in those frames was false enough to shun a server for.

**Fix.** Each agency's frames get turns of 10 ms, and its links are not read while frames of its own wait (`Session::receive`).

**Cost.** Such a flood still takes a core of the client, and one huge frame is still one turn.

**Tests.** `one_agencys_servers_cannot_keep_another_agencys_client_from_a_sound_region`.

**Attacked.** Without the turns, the test's three commands took 23 s. Reading found nothing more.
