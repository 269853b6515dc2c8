# B3627. A car that seeks a car park drives into a closure

**State:** open

**Found by.** A tester of the connectors, on real processes.

**How it showed.** A full car park sent a car on to one in the closed street, and it drove in. With no world, a circular bus that was too near to brake got its stop a lap late.

**Cause.** `parkingAreaReroute` makes a loop, and the bridge's stop moves to the second pass. `_is_provided_for` compares only the edge's name.

**Proposed fix.** Compare places in the route. Check each barred vehicle's real route at every step, and name any that got in.

**Tests.** `test_a_car_that_seeks_a_car_park_keeps_out_of_a_closure` is expected to fail.
