# M160. A recorder that was down for some minutes lost history for good, and nothing warned

**State:** fixed

**Found by.** Trials of the release.

**How it showed.** At ten times real time, a recorder that was stopped for 150 s could not go on. `baton status` exited with 0 throughout.

**Cause.** Servers kept only `keep_ticks`, whatever room they had, and knew nothing of recorders.

**Fix.** See [the history budget](../history-budget.md).

**Tests.** `store/tests/budget.rs` and `commands/late_recorders.rs`.
