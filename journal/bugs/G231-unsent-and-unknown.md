# G231. Python called a command unknown that had reached no gateway

**State:** fixed

**How it showed.** With the gateway down, and for a second after its return, a command raised `OutcomeUnknownError`. The documents promise `UnavailableError`.

**Cause.** gRPC gives the same status whether a connection was refused or broke later.

**Fix.** The gateway answers the head of a `SendMany` call at once, and Python holds its commands back until then. A call that fails sooner has sent none, and is tried again for two seconds.

**Cost.** One round trip to the gateway for each call.

**Test.** `test_a_command_that_reached_no_gateway_is_not_unknown_and_the_next_gateway_is_found`.
