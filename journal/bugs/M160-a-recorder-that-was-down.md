# M160. A recorder that was down for some minutes lost history for good, and nothing warned

**State:** fixed

**Found by.** Trials of the release.

**How it showed.** At ten times real time, a recorder that was stopped for 150 s could not go on. `baton status` exited with 0 throughout.

**Cause.** Servers kept only `keep_ticks`, whatever room they had, and knew nothing of recorders.

**Fix.** See [the history budget](../history-budget.md).

**Tests.** `store/tests/budget.rs` and `commands/late_recorders.rs`.

**Attacked.** With a budget of 0, a stopped recorder made `status` exit with 3 for its own agency and 0 for another, also beside a recorder that kept up, and after every server had restarted. With the default, one that was down for 150 s at ten times real time went on. Its test fails on the release.
