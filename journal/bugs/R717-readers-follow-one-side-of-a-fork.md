# R717. `custody`, `export` and `branch` followed one side of a fork in silence

**State:** fixed

**Found by.** A reader of the journal.

**How it showed.** With two recordings that held the two sides of a fork, only `audit` noticed.

**Cause.** Only the audit compared parts that overlap.

**Fix.** All three compare them, and refuse the ticks from a proven fork on. Before the ticks that are asked for they read only where each overlap ends, since chains that have parted never meet again.

**Cost.** The overlapping blocks of those ticks are unpacked once more, which was not timed.

**Nearby.** For `baton gateway --replay`, see [K14](K14-a-replay-followed-one-side-of-a-fork.md).

**Tests.** `a_fork_between_two_whole_recordings_is_reported_however_they_are_joined`.
