# R3600. Riders who are removed with their bus are counted where they boarded

**State:** fixed

**Found by.** A tester of the operator's tools and one who directed an exercise, on real processes.

**How it showed.** One batch removed 40 riders and then their bus, inside a shelter. `baton report` said that nobody had arrived there. `export` misplaces each event of a rider in the tick in which its vehicle is removed or released, at worst by 1,271 m.

**Cause.** `audit/src/orders.rs` and `happenings.rs` work out a leaver's place after the whole tick. Its vehicle has gone by then, so `carrier` falls back on the rider's own motion, which is where it boarded.

**Fix.** The replay notes each leaver's place as it takes it out, and a rider takes its vehicle's. Both readers' tables are gone.

**Cost.** None.

**Tests.** `test_riders_who_are_removed_with_their_bus_have_arrived_at_the_shelter`. No test shows the export's places.
