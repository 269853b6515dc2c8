# G76. An interrupted `baton init` could not be run again

**State:** fixed

**How it showed.** After a Ctrl-C, the same command said that its folder was not empty, though `ls` showed nothing there.

**Cause.** It makes its files in a hidden folder, which only a run that ended by itself deleted. It made the disks afterwards, so a Ctrl-C then left a world with some missing.

**Fix.** A run holds a lock on its hidden folder, and makes the disks there too. The next run deletes such a folder if it is not locked and nothing else is beside it.

**Cost.** None. A kill between the few renames at the very end still leaves a folder to be deleted by hand.

**Tests.** `an_init_that_is_interrupted_can_be_run_again_and_one_that_is_at_work_is_left_alone`.
