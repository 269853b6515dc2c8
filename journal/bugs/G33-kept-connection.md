# G33. An impostor that kept a connection was sent the pass of the next run

**State:** fixed

**Found by.** A second reader, attacking the fix of [G8](G8-dead-gateways-port.md).

**How it showed.** An impostor accepted Python's connection on a dead gateway's port, and gave the port back. Once the gateway ran again, it named the new run
over the connection that it had kept. Python sent it a pass that worked.

**Cause.** Having a gateway's address was taken to mean having every connection to that address.

**Fix.** Python sends a new pass only over a connection that it opened after it learnt the run's name. That leads to the run, or else the run is over.
A page cannot choose its connection. So a gateway without TLS does not start while another user holds a connection that was accepted on its address.

**Cost.** One more connection at each start and restart. The gateway's check reads `/proc/net/tcp`, so the map has it only on Linux.

**Tests.** `test_an_impostor_that_keeps_a_connection_gets_no_pass_for_the_next_run`,
`test_a_gateway_does_not_start_while_another_user_keeps_a_connection_to_its_port`,
`only_a_connection_that_a_stranger_has_accepted_and_kept_is_found`.

**Attacked.** Another user's client or proxy does not stop a restart (`test_another_users_client_or_proxy_does_not_keep_a_gateway_from_restarting`). To keep a gateway down a user must get its address while it is free, and could then as well go on listening.
Linux does not give the table in one piece, so a user who opens and closes many sockets might get a line skipped. That was not tried.

**Later.** [TLS](../gateway-tls.md) replaced this fix, but for the map's printed link. That entry names the tests that took over.
