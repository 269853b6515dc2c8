# K53. A council whose clocks are fast refuses every change

**State:** fixed

**Found by.** Reading, and listed among [the older faults](../older-faults.md).

**Cause.** A motion is over ten seconds late by the council's time. That takes more than f wrong clocks. A change with `--at +1m` is not late.

**Fix.** A client dates a change by the council's time if that is later than the median of all groups. It bounds that time as it does a group's, so no seats that may lie can move it.
On real processes with the council 30 s fast, a start was refused before. A start and a pause are now carried.

**Cost.** To the other groups, such a change comes as much later as the council is fast. The council's own group has played that far already.

**Left.** A gateway countersigns a catch-up only within 10 s of its own time, so there a catch-up needs `--at` and a file.

**Tests.** `a_change_is_dated_by_a_council_whose_clocks_are_fast_but_by_no_one_seat`. `a_council_whose_clocks_are_fast_carries_a_change` failed with the old date, and now has the new one.
