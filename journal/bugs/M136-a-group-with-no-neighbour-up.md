# M136. A group that returns while all its neighbours are down stands still in a world that runs

**State:** fixed

**Found by.** A tester of the core, on real processes.

**How it showed.** Three groups lay in a row. Two were killed, and the outer one came back after more than `outage_s`. It had all its votes, and stayed at tick 14 while the far group played on.
Its `/healthz` said that the world was interrupted, or the server cut off. `baton clock resume` was refused, since the world was running. `baton clock catch-up` set it going, and so does a neighbour's return.

**Cause.** A server learns how far the world has got only from its mates and its neighbours. If all that it hears have been out as long as itself, it sees just what it would see after an outage of everything, and must wait (promise 45).

**Fix.** None was tried. It would have to ask servers further off, but a server listens only to its mates and neighbours, so that what an agency can make it spend does not grow with the world. Or clients could carry the proof of a later tick, which takes a new request and helps only while one is connected to both.
Either changes the protocol, and it was found too late for that. Nothing is lost meanwhile, and nothing could cross that region's borders anyway.

**Cost.** None.

**Tests.** Expected to fail: `a_group_that_returns_while_all_its_neighbours_are_down_catches_up_with_a_world_that_runs`.

**Closed** by [the council](../council.md), which replaced the design that is described above, and by the links of [M240](M240-a-dead-group-cut-off-the-lease.md). Tests: `a_group_that_returns_beyond_a_dead_one_catches_up_with_a_world_that_runs`, `a_group_that_returns_while_all_its_neighbours_are_down_catches_up_with_a_world_that_runs`.
