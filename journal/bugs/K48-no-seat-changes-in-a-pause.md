# K48. In a pause, no seat changes, no lost disk rejoins and no doubt ends

**State:** fixed

**Found by.** Reading, when [the council took over the amendments](../council-amendments.md).

**How it shows.** A replacement is enacted in a pause, and its newcomer catches up. It is not seated until the clock moves. `baton clock step` does that, and plays those ticks.

**Cause.** An adoption and a rejoin are inputs of a block, and each block has a tick.

**Fix.** [Blocks without ticks](../blocks-without-ticks.md).

**Test.** `a_seat_is_handed_over_in_a_pause`, and `crates/server/tests/node/nights.rs`.
