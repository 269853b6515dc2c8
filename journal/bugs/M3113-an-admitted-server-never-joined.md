# M3113. An admitted agency's server never joins

**State:** fixed

**Found by.** A tester of the control plane, on real processes.

**How it showed.** A standby took over from the server whose places were promised, or its agency replaced it. The admitted server stayed in no group, and nobody was told.

**Cause.** A seat had one promise, which lapsed whenever the seat changed hands.

**Fix.** From format 12 a seat can be promised both within its holder's agency and to another. The outsider's promise stands while the seat stays in that agency. Promises that are open at the upgrade gain this too, and none that has lapsed comes back.

**Tests.** `an_admitted_server_joins_though_the_one_that_makes_room_is_replaced_first`.
