# B726. DIS kept a report's heading after a `Drive`, and Cursor-on-Target never gave it

**State:** fixed

**Found by.** A tester of the clients and connectors.

**How it showed.** An engine that was parked facing west had the course 0 in TAK. Driven east, it went backwards in DIS.

**Cause.** An entity keeps its last report whatever it is told later. The course came from the velocity alone.

**Fix.** DIS uses the reported heading only while the entity has no plan and rides nothing. Cursor-on-Target uses it while the entity stands.

**Cost.** None.

**Tests.** `test_an_entity_faces_as_it_was_reported_until_it_is_driven`.
