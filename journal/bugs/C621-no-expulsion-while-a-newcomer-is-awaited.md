# C621. No expulsion while a newcomer is awaited

**State:** fixed

**Found by.** A reader, on real processes.

**How it showed.** A server was replaced by one that was not started. An expulsion was then refused: "only 0 of region 1's servers vote in its present seats". A change of key ended as unknown until the council had stopped waiting for the newcomer. Neither was said to be in force.

**Cause.** [M501](M501-a-new-key-waits-for-a-newcomer.md) lets a waiting region take the terms of what has been enacted. But an expulsion also moves seats, and `check_quorums` refuses to move any in a region whose last change is unfinished.
The council enacts nothing for `NEWCOMERS_AWAITED`, if the newcomer is to sit on it.

**Fix.** No seat changes until the new server runs and [claims it](../successors.md). An expulsion still waits while a newcomer catches up, for `newcomer_ticks` at most.

**Test.** `an_agency_is_expelled_while_its_region_waits_for_a_newcomer`.
