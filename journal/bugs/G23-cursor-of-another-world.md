# G23. A watch that resumes on a branch keeps its parent's entities

**State:** fixed

**Found by.** The review of `b7cb232`, as a suspicion. Who then showed it is not recorded.

**How it showed.** A Python watch outlasted a restart of its gateway on a branch, and went on listing a fire that only the parent ever had.

**Cause.** A cursor was only a tick. A branch has its parent's tokens, and ticks of the same numbers.

**Fix.** Each update names its world, and a reader gives that back with the cursor. A gateway of another world begins with `reset`.
So does a branch's gateway if the reader names no world.

**Cost.** `Update` and `WatchRequest` have a field `world`. A reader that leaves it out gets a new snapshot each time it resumes on a branch.

**Tests.** `test_a_watch_that_resumes_on_a_branch_keeps_nothing_of_its_parents`.

**Attacked.** A reader that names no world could still resume a branch's cursor on the parent's gateway. Since [G37](G37-a-branchs-cursor-on-the-parent.md) the cursor itself names its world, and `world` may be left out at no cost.
