# G1103. From a distant gateway, a command misses the rider of a vehicle that keeps crossing an open border

**State:** fixed

**Found by.** A tester who checked a record of clients' requests, on real processes.

**How it showed.** Twelve buses shuttled across a border at speed 5, and stayed 10 to 32 ticks on each side. From a gateway with a round trip of 300 ms, the median command for a rider took 29 s and 39 s in two runs, and at least five riders got no answer in 40 s.
Such a call is held whatever its timeout, for five minutes of the exercise, and ends as `expired`. All 204 commands for the buses applied within 1.5 s. Nothing is lost or wrong. Format 9 has it too.
It takes stays that are no longer than about the round trip: at speed 1 and 300 ms, the longest call took 2.9 s.

**Cause.** This was read from the code and the blocks. No notice shows a rider's release, so only the answer `Crossing` counts as a move (`Pursuit::on_obstacle`). Copies that come so late are answered `Missed` or `NotHere`, so no chase begins and no copy lies in wait.
The withdrawn fix of [G1001](G1001-a-refused-rider-is-missed.md) needs an arrival that no notice has shown, and here each is shown. Those arrivals also count as progress, which holds the caller.

**Fix.** `Missed`, `NotHere` and `Awaited` count as moves when they come from the region in which the entity was last live. After two, copies [wait where it was last seen](../chase.md#what-answers-prove).
With stays of 4 to 32 ticks and an uplink of 30, the rider's command takes 110 to 377 ticks, and the bus's 69 to 148. Arrivals still count as progress, so such a call can outlast a short timeout.

**Tests.** `a_distant_client_commands_the_rider_of_such_a_bus` was expected to fail, and passes. `a_distant_client_commands_a_bus_that_shuttles_across_an_open_border` is the same with a command for the bus.
