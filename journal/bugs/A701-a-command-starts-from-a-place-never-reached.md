# A701. A command in the tick of a report starts from a place that its entity never reaches

**State:** open

**Found by.** A tester of the clients and connectors.

**How it showed.** Buses were reported into a region that was closed to vehicles, and driven elsewhere at the same moment. 8 to 11 of 12 stayed `refused` at that border.
Riders who alighted at that moment appeared 900 m inside the region, while their buses stayed outside.

**Cause.** A report puts its entity's motion at the reported place at once, and handoffs then take the entity there. A command on the way starts from that place, before any border has had its say.

**Fix.** None yet. It changes the events of stored blocks, so it takes a new format.

**Test.** `a_drive_in_the_tick_of_a_report_beyond_a_closed_border_starts_from_that_border` and `a_rider_who_gets_off_in_the_tick_of_a_report_stands_where_its_vehicle_got_to`, which are expected to fail, in `crates/region/tests/region/turns.rs`.
