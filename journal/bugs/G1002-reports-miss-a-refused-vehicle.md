# G1002. Reports miss a vehicle that a closed border keeps refusing

**State:** fixed, unless each refusal takes over four of the gateway's round trips, and a round trip over ten ticks or so

**Found by.** The last check of clients' records, in one seed of 56.

**How it showed.** A keyed vehicle was reported beyond a closed border, at speed 10 and with slow servers in both groups. With a timeout of 3 s, 32 of 63 reports ended as `unknown`, and none of 123 commands.
With the default timeout it was 1 of 13, and at speed 1 none of 60. Format 9 has it too. Nothing that was confirmed is lost.

**Cause.** A row followed the vehicle to the region that would refuse it, and left for the source only on the word of its return. So each try raced the 20 ticks for which it is free, from the same start.

**Fix.** When an entity leaves by the way from which it has just come back, up to four rows in a row try the source before they follow it (`reporting/rebounds.rs`). A block that shows it elsewhere ends that at once.
In made-up time, with refusals that take 1 to 50 ticks and round trips of 2 to 40, 4 of 192 reports were not applied in 600 ticks, against 54 before. At 20 ticks each, they took 41 to 63 ticks, against 165 to 373.

**What is left.** With refusals of 100 ticks and round trips of 12 or more, nothing has changed. A row cannot wait in a region as a command's copy does, without a new kind of step. Endless tries at the source would miss a vehicle that has at last been let in.

**Cost.** Just after a border opens, a row may take up to four more round trips, if its gateway does not read the region beyond.

**Tests.** `a_vehicle_that_a_slow_neighbour_keeps_refusing_takes_reports` was seen to fail without the fix. `a_vehicle_whose_refusals_outlast_a_rows_tries_takes_reports` is expected to fail.
