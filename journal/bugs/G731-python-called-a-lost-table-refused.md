# G731. Python called a table refused that had taken effect

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** The gateway was killed during `remove`, which raised `UnavailableError`. All ten entities were then retired.

**Cause.** A broken connection was taken for a refusal. So was the refusal of one part of a long table, and a failure of `look_up` itself.

**Fix.** These raise `OutcomeUnknownError`. An empty table goes first, so that a gateway which is down still gives `UnavailableError`. All parts are encoded before any is sent.

**Cost.** One more round trip to the gateway for each call of `report` or `remove`.

**Tests.** `test_a_table_that_may_have_taken_effect_is_not_called_refused`.
