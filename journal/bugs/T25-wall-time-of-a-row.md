# T25. An event list's wall time was described as more than it is

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A row fell due while its region was halted for 20 s, and applied in the catch-up. The report gave the wall time at which its tick had been due, where the document said the time at which it really applied.

**Cause.** The document was wrong. No block records when it was committed, and a player may read the answer hours later, so the schedule's time is the only one that is the same in every report and export.

**Fix.** [The document](../../docs/injects.md) says what the time is. The tick, which is what [promise 54](../../lab/promises.md) is about, was right.

**Cost.** None.

**Tests.** None are new, since no code has changed.

**Attacked.** By reading. The old sentence did say more, but the frozen list promises only the tick, and no certified record holds the time of a commit. So no promise of that list is weaker.
