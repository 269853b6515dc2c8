# T3612. The gateway's and the recorder's services cannot start in a branch

**State:** open

**Found by.** A tester of real hosts, on real processes.

**How it showed.** A world had been reconfigured once, and a branch's `world.toml` was then installed in `/etc/baton`. Both services failed with `amendments/1.bin: it was drafted for another world`.

**Cause.** The units link the world file afresh at each start, but keep the last world's `amendments` in their state folders.

**Proposed fix.** Keep that copy under the world's id, as the server does beside its counter.

**Tests.** `test_the_gateways_service_starts_in_a_branch_of_a_reconfigured_world` is expected to fail. It runs the gateway's unit, and not the recorder's.
