# B901. A rider went out to DIS and TAK at its own old altitude

**State:** fixed

**Found by.** A reader of the bridges, as a lead.

**How it showed.** A bus climbed from 900 m to 1,200 m, and its passenger stayed 300 m below it.

**Cause.** Both feeds took a rider's place and velocity from its vehicle, and its altitude from its own last report.

**Fix.** The altitude comes from the vehicle too. An entity's `altitude_m` is still what it was last reported with, and counts again once it has alighted.

**Cost.** None.

**Tests.** `test_a_rider_goes_out_at_its_vehicles_altitude`, which was seen to fail without the fix.
