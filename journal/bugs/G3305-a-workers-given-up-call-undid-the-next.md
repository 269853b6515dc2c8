# G3305. A call that one worker had given up undid the program's next write

**State:** fixed

**Found by.** A tester who checked histories of writes that are given up.

**How it showed.** One forked worker timed out in `remove`. Another commanded the truck, which was confirmed, and the old removal then erased it.

**Cause.** Doubts were in each process's memory, and the state folder's files counted only once their process had died.

**Fix.** A process that gives a call up also writes it to a file that nobody holds, named for its process group. Python and `baton send` heed those of their own group, as they do a dead program's.
Marking the line in the living file, for all to read, would have let one feed's `unknown` delay every other program on the machine by 15 s, and files are cached as unchanging.

**Cost.** One small file for each call that is given up. Programs that one script starts share a group, and may wait for each other's. A worker that has left its group is another program, as before.

**Tests.** `test_a_call_that_a_living_worker_gave_up_undoes_no_write_of_its_program`, through the same gateway, another and `baton send`, and `test_what_a_living_process_has_given_up_holds_up_only_the_others_of_its_group`.
