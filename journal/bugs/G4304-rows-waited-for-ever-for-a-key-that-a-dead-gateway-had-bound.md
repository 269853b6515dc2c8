# G4304. Rows waited for ever for a key that a dead gateway had bound

**State:** fixed

**Found by.** A test of Python's reports, before [the order of writes](../order-of-writes.md) was released. It hung in 15 runs of 18, after passing once.

**How it showed.** A gateway was killed between binding some keys and making their entities. Guarded reports and spawns for those keys then never ended, through any gateway.

**Cause.** A creation for another's binding waits until its caller has been heard from since the client learnt of that binding. Meanwhile the client forgot the binding, learnt it again, and waited again.

**Fix.** It keeps the moment at which it first learnt of that id.

**Tests.** `test_a_killed_gateway_and_two_that_race_leave_one_entity_for_each_key`.
