# K48. In a pause, no seat changes, no lost disk rejoins and no doubt ends

**State:** open

**Found by.** Reading, when [the council took over the amendments](../council-amendments.md).

**How it shows.** A replacement is enacted in a pause, and its newcomer catches up. It is not seated until the clock moves. `baton clock step` does that, and plays those ticks.

**Cause.** An adoption and a rejoin are inputs of a block, and each block has a tick.

**Fix.** None was built. It takes blocks with no tick. The store finds blocks by their last ticks, subscriptions and recordings go by ticks, and two headers for one tick prove a fork, so all of those would change.

**Test.** `a_seat_is_handed_over_in_a_pause` is expected to fail.
