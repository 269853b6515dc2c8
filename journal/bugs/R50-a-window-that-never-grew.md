# R50. After an outage, a client's window never grew again

**State:** fixed

**Found by.** The simulator.

**How it showed.** In town seeds 1000075000045, 1000075000061, 1000070013012 and 1000000000149 a backlog of 10,000 commands drained at 400 to 900 a second, and outlasted the deadline.
The first two had passed before, one of them with two seconds to spare. So the new rests and limits of leaders were suspected, but they were not the cause.

**Cause.** The storm had shrunk the window to its least. Afterwards every list missed its tick by two, since the client had not learnt its lead, and does not learn it during a backlog.
A wait of two ticks left the window as it was, and a longer one shrank it. So any delay that was not a queue held the agency at about 3 KB for each round trip.
A lying leader could cause one without blame, by naming each list only once a mate has forwarded it.

**Fix.** Unless the region has said `Throttled`, a window that has shrunk to one part in n of its first size puts up with n times the wait, up to 12 ticks (`Flight::target_wait`).
The four seeds recover in 4.1 to 4.6 s.

**Cost.** On a link that is too small, a client's lists may queue for up to 12 ticks, not 2. A leader that holds every list for 6 ticks still limits a client to between a third and a half of its first window for each round trip.

**Tests.** `a_backlog_is_soon_cleared_though_the_leader_holds_every_list_for_some_ticks`, and seed 1000075000045.

**Attacked.** After an outage, a leader held every list of a backlog of 5,000 for up to 1.5 s. No command was answered twice, and with default quotas holds of 0.3 and 0.55 s cleared it in 3 and 10 s.
The cost above falls hardest on a small budget, whose first window is small: at 20 KB a second, holds of 0, 0.3 and 0.55 s took 1, 30 and 105 s. A leader that changed between two holds of 0 to 1.5 s, every 1 to 40 ticks, did no better than one that kept to 0.55 s: over half of 10,000 commands were answered in 10 s, and none twice.
