# R708. In a branch, an old report brought a removed entity back

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A key was reported at tick 22 and removed at tick 47. In a later branch the old row was sent again, and made an entity.

**Cause.** A branch has only the keys of live entities, so its homes know of no removal.

**Fix.** The client refuses a report from before the world's first tick, as `expired`, if its key is free.
The first fix called it `superseded`. A tester showed that this dropped the rows of keys that had never existed, with no failure listed.

**Rejected.** Carrying the removals over: events lack a removal's own tick, so recordings would give different ids. Refusing in the region: stored branches hold its replies.

**What is left.** A removal that was dated at the branch's own tick, or ahead of it, was still forgotten for reports of those few ticks, until [G806](G806-a-branch-forgot-a-removal-dated-ahead.md).

**Tests.** `a_report_from_before_a_branch_makes_no_entity_in_it`.
