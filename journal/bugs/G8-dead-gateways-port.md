# G8. Whoever takes a dead gateway's port gets a working token

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** Another user of the machine listened on the port of a gateway that had stopped. Python's `connect()`, a running watch
and an open map each sent their token there, and it still worked when the gateway was back.

**Cause.** Tokens last, and on loopback they went in the clear to a peer that had proved nothing.

**Fix.** Each run of a gateway has a random name, which includes its address. Without TLS, Python and the map send only a pass: the HMAC of that name
under the token. They make a new one when they are refused, so a watch and a map still outlast a restart. An impostor could pass on the name of another
gateway with the same tokens, so both keep to the address that they first met. On Linux, Python meets no other address than the one it dialled
through a port of another user. A gateway that is stopping begins no request, since its port is already free.
The map keeps the token out of the tab's storage and the browser's passwords, never reloads itself, fetches no file once it is open, and caches no answer.
The token files are as they were. A tool that sends a token itself, or a browser that opens a link with the token while an impostor has the port, still needs TLS.

**Cost.** One more round trip at each connection and restart. A map that was reloaded asks for its token after the gateway's next restart, and asks in the page.
Python refuses a plain relay that a third user runs, and a plain proxy cannot spread Python or the map over several gateways.

**Tests.** `test_whoever_takes_a_dead_gateways_port_gets_no_token_that_works`,
`test_a_running_watch_gives_an_impostor_nothing_that_works`,
`test_python_makes_no_pass_through_another_users_port`,
`test_an_open_map_gives_an_impostor_nothing_and_outlasts_a_restart`,
`a_pass_allows_what_its_token_does_and_only_in_its_own_run`,
`a_gateway_that_is_stopping_begins_no_request`.

**Attacked.** A second reader got a working pass by keeping a connection ([G33](G33-kept-connection.md)), and the token from the printed link ([G34](G34-token-in-a-link.md)). An impostor's answers were believed too ([G35](G35-impostors-answers.md)).

**Later.** [TLS](../gateway-tls.md) replaced this fix, but for the map's printed link. That entry names the tests that took over.
