# G35. An impostor's answers are believed

**State:** fixed

**Found by.** A second reader, attacking the fix of [G8](G8-dead-gateways-port.md).

**How it showed.** Python took answers from whoever had a dead gateway's port, which could say that a command was applied or an entity gone. An open map showed a made-up world as live.

**Cause.** Passes prove the caller to the gateway. Nothing proved the gateway to the caller.

**Fix.** Without TLS each call from Python or the map bears a random challenge, and the gateway answers it with an HMAC under the token.
An answer without that is handled as a broken connection: a read is unavailable, a command is unknown, a watch tries again, and the map goes stale.
A page that had only a pass could not check a proof, since the impostor is sent the pass. So each run has tokens of its own, which no pass gives away.
The printed link and the tab's storage have one of those, and the page sends only a pass made from it. A page that the impostor itself served is [G34](G34-token-in-a-link.md).

**Cost.** Three hashes for each request, and the headers `baton-challenge` and `baton-proof`, which a plain proxy must pass on.

**Tests.** `test_python_believes_no_answer_of_an_impostor`, `test_an_open_map_believes_no_answer_of_an_impostor`, `test_what_a_map_sends_an_impostor_does_not_help_it_to_be_believed`.
Three tests relied on the map's believing anything, and keep their assertions: the proxy of `test_tokens.py` and `convict` of `test_map.py` now pass the proof on,
and the impostor of `test_an_open_map_gives_an_impostor_nothing_and_outlasts_a_restart` is lent the token for its proofs.

**Attacked.** Python's part, by reading. No name of a run makes a pass equal a proof, since one begins with the address and the other with `proof`. An impostor can still end a call or a watch with an error that needs no proof, but none of those says anything about the world.
A gateway that was stopping could be made to give proofs: [G50](G50-proofs-while-stopping.md).
The map's part, by reading: an impostor that names a run gets only a pass for that name, which must begin with the gateway's address, so it gets neither a proof nor a run's own token. The tests that changed are [as strict](../changed-tests-gateway.md).
With a real browser, an impostor on `::1` was asked in place of a gateway that was running: [G70](G70-impostor-on-the-other-loopback.md).

**Later.** [TLS](../gateway-tls.md) replaced this fix, but for the map's printed link. That entry names the tests that took over.
