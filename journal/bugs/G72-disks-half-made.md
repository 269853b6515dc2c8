# G72. Disks that were half made could not be finished

**State:** fixed

**Found by.** Not recorded.

**How it showed.** `baton init-disks` failed at the third of four servers. Once that was mended, the same command refused the first server, and advised starting on an empty folder.
With two servers started so, the group had no quorum, and the world could not begin.

**Cause.** It stopped at the first server that had had a disk.

**Fix.** It makes the disks of those that have had none, and refuses only if there is no such server. No server gets a second disk.

**Cost.** None.

**Tests.** `disks_that_were_not_all_made_are_finished_by_the_same_command`.

**Attacked.** It let the plain command give a new disk to a server that had begun on an empty folder and voted, and an unmarked disk still stopped it: see [G74](G74-a-voter-with-no-mark.md).
A server that an amendment has added gets no vote from it.
