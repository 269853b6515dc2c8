# G1234. A write that was given up can undo one that goes through a restarted gateway

**State:** fixed

**Found by.** Reading [the rule for given-up calls](../given-up-calls.md). Then shown on real processes: an `unknown` command undid a later one through a second gateway, and a delayed removal erased an entity that had since been commanded.

**How it showed.** A gateway has signed a write and sent it to the servers, where it waits for its agency's budget or for a halted region. The gateway dies, and the caller writes again through its successor, or through another gateway.
The old write then applies after the new one.

**Cause.** The order of an entity's writes is kept by one gateway's client, in memory. Only the call's last tick outlives it. A caller that waits for that tick is safe, but Python does not wait, since its last tick is five minutes away.

**Fix.** A call has a first tick too, and its last tick is a lease of 15 s that its caller prolongs. Python's next write through another run waits for that to end, and `baton send` outlasts what it has signed. [The journal](../given-up-calls.md#another-gateway-or-a-restarted-one) has the options.

**Tests.** `tests/test_given_up.py`, `a_write_that_is_prolonged_outlives_the_copy_that_has_left`, `no_row_takes_effect_before_its_first_tick` and `a_prolongation_reaches_its_callers_open_and_delayed_calls_and_no_others`.
