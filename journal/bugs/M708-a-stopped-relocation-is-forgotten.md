# M708. A stopped `relocate` is forgotten when one server restarts

**State:** fixed

**Found by.** A tester of amendments and the clock.

**How it showed.** The council's own region was relocated, and the command was stopped after three steps of four. One server restarted, and `approve` then found no such proposal.

**Cause.** A petition stays with the servers that it was left with, and the move had taken the council away from all but one of them.

**Fix.** After each step, the submitter leaves the remaining steps with the newest council.

**Cost.** One round trip for each step.

**Test.** `a_move_that_was_stopped_is_kept_by_the_servers_that_the_council_has_moved_to`.
