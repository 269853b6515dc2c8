# A701. A command in the tick of a report starts from a place that its entity never reaches

**State:** fixed

**Found by.** A tester of the clients and connectors.

**How it showed.** Buses were reported into a region that was closed to vehicles, and driven elsewhere at the same moment. 8 to 11 of 12 stayed `refused` at that border.
Riders who alighted at that moment appeared 900 m inside the region, while their buses stayed outside.

**Cause.** A report puts its entity's motion at the reported place at once, and handoffs then take the entity there. A command on the way starts from that place, before any border has had its say.

**Fix.** A command that needs the place of an entity on its way is `Busy`. The client sends it again, and finds the entity where it was reported, or at the border that stopped it.

**Not done.** The tester proposed to clamp the place, as for A700. With open borders that makes a right answer wrong: the bus would stop, or its riders get off, at some border on the way.
The reach of `Board` is as it was. Clamping never makes a gap longer, so the old rule lets nobody board from too far, and it refuses only where one of the two is just leaving.

**Cost.** Such a command waits for the handoffs, a tick or two for each border. If a region on the way is halted, it waits with the frozen entity. It took [format 10](../format10.md).

**Test.** `a_drive_in_the_tick_of_a_report_beyond_a_closed_border_starts_from_that_border` and `a_rider_who_gets_off_in_the_tick_of_a_report_stands_where_its_vehicle_got_to`, in `crates/region/tests/region/turns.rs`.
