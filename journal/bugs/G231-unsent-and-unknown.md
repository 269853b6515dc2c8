# G231. Python called a command unknown that had reached no gateway

**State:** fixed

**How it showed.** With the gateway down, and for a second after its return, a command raised `OutcomeUnknownError`. The documents promise `UnavailableError`.

**Cause.** gRPC gives the same status whether a connection was refused or broke later.

**Fix.** Python begins a call of `SendMany` with an empty batch, and holds its commands back until that is answered. A call that fails sooner has sent none, and is tried again for two seconds.

**Cost.** One round trip to the gateway for each call.

**Test.** `test_a_command_that_reached_no_gateway_is_not_unknown_and_the_next_gateway_is_found`.

**Attacked.** Behind nginx's `grpc_pass` the first fix made each call wait ten seconds: [G260](G260-commands-behind-nginx.md).
