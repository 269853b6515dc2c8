# G806. A branch forgot a removal that was dated after its tick

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A feed dated its rows ahead, and removed a car. In a branch from just after that, the older report brought the car back.

**Cause.** No event said until when a key was removed, so a branch could not carry it over ([R708](R708-branch-revives-removed-key.md)).

**Fix.** From format 10 on, a home tells of each removal that reaches beyond its tick (`Barred`). A branch keeps those that reach beyond its own.

**Cost.** 21 bytes for each such removal. For a branch of the first two seconds after an upgrade, recordings that begin inside them may give another id.

**Tests.** `a_branch_keeps_a_removal_that_was_dated_after_its_tick`.
