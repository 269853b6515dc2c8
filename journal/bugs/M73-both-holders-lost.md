# M73. A schedule was lost with its only two holders

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 3000070013039 two servers of different groups took a schedule, and a client went by it. Both then died for good, and the rest stayed one schedule behind that client.

**Cause.** The other servers had signed receipts, which they forgot after ten seconds. Each group may lose f servers, so f+1 holders can all be lost.

**Fix.** That of [M26](M26-receipts-kept.md). Behind any holder are 2f+1 pledges of one group, of which f+1 outlast the loss and are repeated until the rest follow.

**Cost.** That of M26.

**Tests.** `a_pause_outlasts_the_loss_of_the_only_two_servers_that_held_it`.
