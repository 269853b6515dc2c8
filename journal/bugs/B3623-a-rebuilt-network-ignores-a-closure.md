# B3623. A closure is silently ignored after SUMO's network is rebuilt

**State:** open

**Found by.** A tester of the connectors, on real processes.

**How it showed.** After a restart with other edge ids, 8 or 9 cars drove along the closed street. A second scenario under the same `--name` would do likewise.

**Cause.** The log of closures has edge ids and names no network, and its entry hides the standing closure.

**Proposed fix.** Log the geometry.

**Tests.** `test_a_closure_stands_after_the_network_is_rebuilt` is expected to fail.
