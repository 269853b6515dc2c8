# G74. `init-disks` gave a new disk to a server that had voted

**State:** fixed

**Found by.** A second reader, attacking the fix of [G72](G72-disks-half-made.md).

**How it showed.** Three of four servers got their disks from `init-disks`. The fourth began on an empty folder, rejoined and voted, and then lost its disk. `baton init-disks` made it one that claimed never
to have voted. Before [G72](G72-disks-half-made.md) that took `--server`. Also, a disk that had been made and not marked stopped every later run, so the servers after it got none.

**Cause.** Only `init-disks` left the mark that it goes by. And it stopped at the first failure.

**Fix.** `baton serve` leaves the mark when it first votes, and not before, so an operator who has forgotten `init-disks` can still run it. The command tries every server, and names those that it passes over.

**Cost.** None. The mark comes a second or so after the vote, and only where the key is in the world's folder and that can be written. So the rule stands: never use `init-disks` after the clock has started.

**Tests.** `a_server_that_began_on_an_empty_folder_and_has_voted_gets_no_new_disk`, `a_disk_that_was_made_and_not_marked_does_not_hold_up_the_others`.

**Attacked.** A server that may not write to the folder warns once and goes on voting. Four that were started before `init-disks` left no mark, and got their disks afterwards. The unit in `deploy/` keeps its key outside the world's folder, so it leaves no mark and the rule is its only guard. Both tests fail without the fix.
