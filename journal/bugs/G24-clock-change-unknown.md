# G24. A change of the clock is said to have failed when it may have been made

**State:** fixed

**Found by.** The review of `b7cb232`, as a suspicion. Who then showed it is not recorded.

**How it showed.** If the gateway died during `clock.step()`, Python raised `UnavailableError`. A director who then asked again would step twice.

**Cause.** gRPC gives `UNAVAILABLE` both for a broken connection and for the gateway's own refusal. The gateway also said `unavailable`
if it had changed the clock and then could not read it, and the map's buttons showed the browser's error.

**Fix.** The gateway's own errors carry their code in the metadata `baton-code`. A change that fails without it is `OutcomeUnknownError`.
Python first makes a read, so a gateway that is simply not there is still `UnavailableError`.
A change that was made and cannot be read is `unknown`, and the map says when the clock may have changed.

**Cost.** One more round trip for each change from Python.

**Tests.** `test_a_change_of_the_clock_whose_gateway_dies_is_unknown`.

**Attacked.** An answer that an impostor gives in the gateway's place is now unknown too ([G35](G35-impostors-answers.md)).
