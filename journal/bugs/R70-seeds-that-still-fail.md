# R70. A few simulator seeds fail for causes that are not all known

**State:** open

**How it showed.** In none of them does the audit find a breach.

- 3000077015006: in a long storm, a reader is told that a tick is no longer kept. That world keeps only seconds of history.

**Cause.** That one's is not known. Three others have been traced: 1000077010030 to [L30](L30-batches-forwarded-again-and-again.md), 1000000031835 to [L32](L32-a-long-wait-in-a-group-of-ten.md),
and 1000000007338 to [R30](R30-links-below-the-least.md).

**Fix.** None has been tried.

**Cost.** None.

**Tests.** `the_seeds_that_are_not_yet_explained_pass` is expected to fail.
