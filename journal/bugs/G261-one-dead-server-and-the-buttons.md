# G261. One dead server stopped the map's clock buttons, and the advice was wrong

**State:** fixed

**Found by.** A second reader, attacking the fix of [G234](G234-what-the-map-hid.md).

**How it showed.** In a world of `baton init` with agency-1's server down, Pause ended as unknown and advised `--countersign`, though `baton clock pause` has the keys for it.

**Cause.** The gateway countersigned with exactly f other keys, and a countersigner looks only in its own agency's servers.

**Fix.** It signs with those keys itself. A first fix ran 2f countersigners, which raced, so the signers that `/v1/time` gave changed from run to run. The advice names both causes: no countersigning gateway, and that agency's server being down.

**Cost.** None.

**Tests.** `test_a_gateway_with_every_key_changes_the_clock_though_f_servers_are_down`, for f of 1 and 2, and `test_a_change_that_nobody_countersigns_names_a_dead_server_as_a_cause`.
