# G50. A gateway that was stopping gave proofs to an impostor

**State:** fixed

**Found by.** A second reader, attacking the fix of [G35](G35-impostors-answers.md).

**How it showed.** By reading. A gateway frees its port when it begins to stop, and serves open connections for three seconds more. An impostor that had a connection with half a request on it
could take the port, finish the request with a caller's pass and challenge, and put the proof that came back on an answer of its own.

**Cause.** The request was refused, but the refusal had a proof like any other answer.

**Fix.** A run that is ending answers no challenge. A request that began earlier has its proof already, and the port was still the gateway's then.

**Cost.** The map calls a change of the clock unknown, and not refused, if the gateway was stopping.

**Tests.** `a_gateway_that_is_stopping_answers_no_challenge`.

**Attacked.** Half a request was sent to a real gateway, and finished with a pass and a challenge after its SIGTERM. The refusal had no proof.
