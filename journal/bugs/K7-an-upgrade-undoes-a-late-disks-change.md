# K7. An upgrade undoes a change that only late disks hold

**State:** open

**Found by.** Reading, and listed among [the older faults](../older-faults.md).

**Cause.** The founding is signed once all but f disks of each group have been read, and its date is one agency's word.

**Fix.** Not tried.

**Test.** None.
