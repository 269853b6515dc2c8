# T3614. `baton status` exits with 0 in a split

**State:** fixed

**Found by.** A tester of faults and recovery at full size, on real processes.

**How it showed.** With three tenths of the regions cut off for 15 s, it said `ok` and exited with 0, while it listed over 200 held entities.

**Cause.** `commands/status.rs` looks only at quorums, stalls and seats.

**Fix.** It exits with 1, says `HELD` and names each border that more than f replicas of its source call overdue. The JSON has them as `overdue_borders`.
Replicas already said so once a release had waited for `open_ticks`, which is 2 s, so no message changed. A fast world passes that in a moment, so the border must be overdue in every answer for a second.
While the clock stands still no border counts, since a split that has healed cannot be told from one that lasts.

**Cost.** With an overdue border the command takes a second longer. A split that nothing has tried to cross still shows nothing.

**Tests.** `test_status_is_unwell_while_a_split_holds_a_border`.
