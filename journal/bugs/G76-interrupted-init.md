# G76. An interrupted `baton init` could not be run again

**State:** fixed

**Found by.** A second reader, attacking the fix of [T12](T12-failed-init.md).

**How it showed.** After a Ctrl-C, the same command said that its folder was not empty, though `ls` showed nothing there.

**Cause.** It makes its files in a hidden folder, which only a run that ended by itself deleted. It made the disks afterwards, so a Ctrl-C then left a world with some missing.

**Fix.** A run holds a lock, and makes the disks in its hidden folder too. The next run deletes that folder if it can get the lock and nothing else is beside it.

**Cost.** None. A kill between the few renames at the very end still leaves a folder to be deleted by hand.

**Tests.** `an_init_that_is_interrupted_can_be_run_again_and_one_that_is_at_work_is_left_alone`.

**Attacked.** The sweep deleted a user's folder of a like name, and two runs at once could mix their files: [G80](G80-init-destroyed-what-it-had-not-made.md). The test fails without the fix.
