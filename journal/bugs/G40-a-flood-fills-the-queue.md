# G40. A flood that keeps a gateway's queue full holds up new connections

**State:** open

**How it showed.** One process on loopback kept opening connections, and held 12,000. Of 20 new requests with a token, 18 took 2 to 7 s, one 21 s and one 36 s.
With a hard limit of 1,024 files, 4,000 idle connections were enough for a wait of 30 s. Python gives up after 10 s.

**Cause.** Each stranger has its place for two seconds ([G9](G9-idle-connections.md)), and nothing tells an honest newcomer from the flood while both are in the system's queue.
When the queue is full the system drops the attempt, and the caller tries again ever more slowly. Only a flood from one other machine is refused.

**Fix.** None has been tried. A shorter time would close honest connections before their token has come.
The system could hold back connections that have sent nothing, but a flood can send a byte. Connections that have shown a token are not affected.

**Cost.** None.

**Tests.** Expected to fail: `test_strangers_who_far_outnumber_the_places_do_not_shut_out_one_who_has_a_token`.
