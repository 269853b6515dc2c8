# B3624. A branch forgets SUMO's past closures

**State:** open

**Found by.** A tester of the connectors, on real processes.

**How it showed.** When `baton-sumo` began in a branch, 14 of its 21 cars vanished, and two leapt by up to 168 m.

**Cause.** The log of closures is kept by the world's id.

**Proposed fix.** Begin with the parent's log, up to the branch's tick.

**Tests.** `test_a_bridge_in_a_branch_replays_its_parents_closures` is expected to fail.
