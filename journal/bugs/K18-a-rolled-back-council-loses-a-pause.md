# K18. A council whose disks are all rolled back loses a pause

**State:** open

**Found by.** Reading, and listed among [the older faults](../older-faults.md).

**Cause.** It signs other entries at heights that it has used, and the greater height wins. That takes more than f old disks, and their counters lost too.

**Fix.** Not tried.

**Test.** None.
