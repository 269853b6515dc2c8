# G1021. Idle connections at a gateway's two ports shut out a controller

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** With 1,024 files, 760 idle viewers and 245 idle connections at the port of the map's link, a pause timed out in its handshake.

**Cause.** Viewers had half of the files, and each port's strangers a quarter. With two ports that is all of them.

**Fix.** The ports of the map's link and of `--cot` each give strangers a thirty-second. So a sixteenth is left at worst.

**Cost.** With 1,024 files, over 32 newcomers at once at one of those ports wait their turn.

**Tests.** `test_idle_connections_at_both_ports_do_not_shut_out_a_controller`, which was seen to fail without the fix.
