# K53. A council whose clocks are fast refuses every change

**State:** open

**Found by.** Reading, and listed among [the older faults](../older-faults.md).

**Cause.** A motion is over ten seconds late by the council's time. That takes more than f wrong clocks. A change with `--at +1m` is not late.

**Fix.** None was built. The council cannot tell this from a motion that really is late, which it must refuse. The way to try is for a client to date a motion by the council's time, and not by the median of all groups.

**Test.** `a_council_whose_clocks_are_fast_carries_a_change` is expected to fail.
