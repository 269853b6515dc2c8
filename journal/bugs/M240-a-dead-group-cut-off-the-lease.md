# M240. A dead group kept the lease and every pause from the groups beyond it

**State:** fixed

**Found by.** A reader of the council, who played [M136](M136-a-group-with-no-neighbour-up.md)'s own story against it.

**How it showed.** Three groups lay in a row: the council, a dead one and a sound one. The sound one heard of no pause, and stopped for good when its first lease ended, though the network was whole.
If the council's group came back from an outage, it took the world to be interrupted while the far group played on.

**Cause.** Entries and frontiers passed only between mates, neighbours and the council's own seats. M136's new test had seats on both sides of the dead group, and so did not show it.

**Fix.** Each group shares the council's seats out among its servers, and each such pair keeps a link (`Council::links`). Any quorum of the group then hears about two thirds of the seats.
One link to the seat of the server's own agency would be less, but a dead group of the council would then take all four links of a group that has the same agencies.

**Cost.** A server has one more link for each group of the council. A seat has one to every (3f+1)th server of the world, and gives each a thousandth of a core at least.
So what one agency can make a seat spend now grows with the world: a fifth of a core, if it has 200 of 800 servers. That is worked out from the shares, and not measured.

**Tests.** `a_dead_group_keeps_neither_the_lease_nor_a_pause_from_the_group_beyond_it`, `a_group_that_returns_beyond_a_dead_one_catches_up_with_a_world_that_runs`.
