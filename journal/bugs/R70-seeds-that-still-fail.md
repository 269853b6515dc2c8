# R70. A few simulator seeds fail for causes that are not all known

**State:** open

**How it showed.** In none of them does the audit find a breach.

- 1000077010030: an honest leader is called a censor while a liar sends `bloat`. Two other links carry under 2.7 MB/s, so it may be R30. It fails at `3c8ded8` too.
- 1000000007338: a town's command waits 3.4 s. It once showed L9.
- 1000000031835: at f = 3 a lying leader is waited for 2.3 s, and a town's command may wait only 2 s.
- 3000077015006: in a long storm, a reader is told that a tick is no longer kept. That world keeps only seconds of history.

**Cause.** Only that of the third is known.

**Fix.** None has been tried.

**Cost.** None.

**Tests.** `the_seeds_that_are_not_yet_explained_pass` is expected to fail.
