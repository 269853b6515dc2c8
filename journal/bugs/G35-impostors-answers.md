# G35. An impostor's answers are believed

**State:** fixed in part

**How it showed.** Python took answers from whoever had a dead gateway's port, which could say that a command was applied or an entity gone. An open map shows a made-up world as live.

**Cause.** Passes prove the caller to the gateway. Nothing proved the gateway to the caller.

**Fix.** Without TLS each call from Python bears a random challenge, and the gateway answers it with an HMAC under the token.
An answer without that is handled as a broken connection: a read is unavailable, a command is unknown, and a watch tries again.
The map does not ask for the proof yet, and this has not been tried. A page that has only a pass could not check it, since the impostor is sent the pass.

**Cost.** Two hashes for each call, and the headers `baton-challenge` and `baton-proof`, which a plain proxy must pass on.

**Tests.** `test_python_believes_no_answer_of_an_impostor`. Expected to fail: `test_an_open_map_believes_no_answer_of_an_impostor`.

**Attacked.** By reading. No name of a run makes a pass equal a proof, since one begins with the address and the other with `proof`. An impostor can still end a call or a watch with an error that needs no proof, but none of those says anything about the world.
