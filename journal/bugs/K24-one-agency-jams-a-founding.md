# K24. One agency can jam an upgrade's founding

**State:** open

**Found by.** Reading, and listed among [the older faults](../older-faults.md).

**Cause.** Each agency signs one founding, ever. One that shows different drafts to agencies which do not compare ids leaves none with a quorum.

**Fix.** Not tried.

**Test.** None.
