# K18. A council whose disks are all rolled back loses a pause

**State:** open

**Found by.** Reading, and listed among [the older faults](../older-faults.md).

**Cause.** It signs other entries at heights that it has used, and the greater height wins. That takes more than f old disks, and their counters lost too.

**Fix.** None was built. The council takes the lost entry from any server that it hears in time. The pause is lost only if the council is also cut off until its new log is longer.

| option | why not |
| --- | --- |
| Rank entries by their count of motions first | The seats would go back to heights at which they have voted. And if they have confirmed another change meanwhile, one of the two is lost anyway. |
| After a start, seats wait to hear every group | They cannot tell a rollback from a restart, so one dead group would halt the council, and after the lease the world. |

**Test.** `a_pause_that_another_group_holds_outlasts_a_rollback_of_the_whole_council` is expected to fail.
