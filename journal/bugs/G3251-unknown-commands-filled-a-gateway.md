# G3251. Commands for a halted region filled a gateway

**State:** fixed

**Found by.** A tester of Baton's limits, on real processes.

**How it showed.** Callers went on giving routes of 1,000 waypoints to the vehicles of a halted region. Under 1 GiB the gateway aborted after 43,000 to 53,000 `unknown` commands.

**Cause.** A batch gave back its memory with its answers, but the client kept each abandoned command. Those were limited in number, and not in bytes.

**Fix.** The client counts their bytes, and the gateway holds a share of [its budget](../one-budget.md) for them. Ten times a second it has the client withdraw the oldest that do not fit, unless they have a copy outstanding.

**Cost.** A command that is withdrawn does not take effect when its region comes back. Its ticket says `exhausted`, so the caller may send it again.

**Tests.** `abandoned_commands_are_kept_within_so_many_bytes_and_the_newest_take_effect`, and `test_a_gateway_that_runs_short_of_memory_withdraws_unknown_commands`.
