# K18. A council whose disks are all rolled back loses a pause

**State:** limit

**Found by.** Reading, and listed among [the older faults](../older-faults.md).

**Cause.** It signs other entries at heights that it has used, and the greater height wins. That takes more than f old disks, and their counters lost too.

**Fix.** None was built. The council takes the lost entry from any server that it hears in time. The pause is lost only if the council is also cut off until its new log is longer.

| option | why not |
| --- | --- |
| Rank entries by their count of motions first | The seats would go back to heights at which they have voted. And if they have confirmed another change meanwhile, one of the two is lost anyway. |
| After a start, seats wait to hear every group | They cannot tell a rollback from a restart, so one dead group would halt the council, and after the lease the world. |

**Why no rule can keep the pause.** With every disk and counter rolled back, the seats hold just what they would if no pause had ever been asked for. Cut them off, and they hear the same too.
In that second run they must renew the lease, since one group that is cut off must not stop the rest. So they do in the first, and their own regions commit ticks beyond the pause, which cannot be undone.
It takes something that is not rolled back, which is what `--counter` on another volume is for.

Once the cut heals, the most that is left to do is to pause later. An entry holds only the hash of its motion, so the council could not check the agencies' signatures and carry it again. That takes a new item in the agenda.

**Test.** `a_pause_that_another_group_holds_outlasts_a_rollback_of_the_whole_council` is expected to fail.

**In format 11.** A server that holds the lost change refuses the newer entry, and stands still (`CertifiedEntry::undoes`). `baton status` says `COUNCIL ROLLED BACK`, and exits with 1. That takes two true certificates of the same seats, which no f liars can make.
It ends once the council has decided more motions than were lost. If it has done so before it is heard again, nothing shows the loss, since an entry names only its last motion.
Tests: `servers_that_hold_a_change_which_the_council_has_lost_keep_it_and_stop`, the two after it, and `a_rollback_of_the_council_takes_two_true_entries_of_the_same_seats`.
