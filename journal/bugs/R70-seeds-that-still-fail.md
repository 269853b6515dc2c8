# R70. A few simulator seeds failed for causes that were not all known

**State:** fixed

**How it showed.** Four seeds failed. In none of them did the audit find a breach.

**Cause.** Each has been traced: 1000077010030 to [L30](L30-batches-forwarded-again-and-again.md), 1000000031835 to [L32](L32-a-long-wait-in-a-group-of-ten.md),
1000000007338 to [R30](R30-links-below-the-least.md), and 3000077015006 to [R84](R84-delays-cut-off-the-observer.md).

**Fix.** See those. R30 is still open.

**Cost.** None.

**Tests.** Theirs. They replace `the_seeds_that_are_not_yet_explained_pass`.
