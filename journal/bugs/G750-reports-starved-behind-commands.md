# G750. Reports never got their turn behind a backlog of commands

**State:** fixed

**Found by.** A tester of the fixes to reports.

**How it showed.** With ten seconds of commands waiting, a report had no answer after 75 s. Before [G738](G738-a-large-fleet-never-appeared.md) it ended as `unknown`.

**Cause.** A bulletin that had not left in 5 s was made anew, at the back of the line.

**Fix.** It is kept while it is due and its region is taking the client's commands.

**Cost.** Such a bulletin carries reports that are as old as its wait.

**Tests.** `a_report_gets_its_turn_behind_a_steady_backlog_of_commands`.
