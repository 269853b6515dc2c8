# M169. One liar made `baton amend submit` take 20 s

**State:** fixed

**Found by.** The witness, with seed 920002.

**How it showed.** `amend draft` and `amend status` took 10 s each, and `submit` 20 s, while one server lied to clients.

**Cause.** The liar says that it has edition 65,535, and answers each request for the next amendment by saying so again. That proves nothing against it, so it is never shunned, as was first guessed.
A survey waited for every server that said it was ahead, and so for its whole timeout.

**Fix.** Such a server is asked for the amendment, and then for its status again. It answers in order, so the second answer ends the wait. A time limit would have given up on a slow honest server that alone has the amendment.
The seed now passes. From the start of the lie to the enactment it took 15 s, with the end of an outage, where it had taken 52. Each was run once.

**Tests.** `a_survey_does_not_wait_for_an_amendment_that_a_liar_offers_and_never_sends`, `a_survey_waits_for_a_slow_server_that_alone_has_an_amendment`.
