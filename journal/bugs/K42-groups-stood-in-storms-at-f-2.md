# K42. In the storms after sieges at f = 2, groups stood for 25 s

**State:** not reproduced

**Found by.** A reader of [the outsider's records](../outside-runs.md#the-outsider-with-f--2).

**How it showed.** Two rogues had lost their disks, so a group needed all five other servers. The storm hit one of those every few seconds. That is more than f faults, under which a group may halt. It would be a bug if the group did not go on between them.

**Tried.** Twelve plays in made-up time, at a round trip of 30 ms. Two servers of seven were dead, or had lost their disks. Ten times, one of the other five was killed or cut off for 0.5 to 4 s, with 1 to 3 s between.
The group committed in all 120 gaps, after 1.5 s at worst, and was level 5 s after the last. The outsider's seeds, which had half the cores that they need, were not run again.

**Tests.** None was added, since nothing failed.
