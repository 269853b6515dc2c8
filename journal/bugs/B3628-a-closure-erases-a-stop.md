# B3628. A closure destroys a vehicle's own stop

**State:** open

**Found by.** A tester of the connectors, on real processes.

**How it showed.** A car that was to be parked until 900 s left at 90 s, when its next road reopened.

**Cause.** `setStop` overwrites a stop at the same position, and a stop is at its road's end by default.

**Proposed fix.** Use `insertStop`, or wait until that stop has ended.

**Tests.** `test_a_parked_car_keeps_its_own_stop_through_a_closure` is expected to fail.
