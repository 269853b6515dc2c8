# G175. An entity could not be found while another was crossing to a dead region

**State:** fixed

**Found by.** A tester, on real processes.

**How it showed.** One region's servers were killed, and a truck set off into it from next door. From then on `baton where` timed out for every entity of the sound region, and named the dead one.
It did so for a parked vehicle too, which it had found a moment before, and which still took commands. The gateway finds an entity in the same way. No answer was wrong.

**Cause.** A find is proved by a snapshot of the entity's region. A snapshot lists each entity under its owner, and so waited for the verdict on every open release.

**Fix.** A find asks for a snapshot that leaves out the other entities' crossings (`Session::snapshot_for`). It still waits for the verdict on the entity itself, or on the vehicle that it rides, since that decides the owner.
And if the entity leaves its region between the search and the snapshot, the find still reads all the neighbours, since it may be in any of them.

**Cost.** None.

**Tests.** `a_snapshot_for_one_entity_waits_only_for_the_verdict_on_that_one`, and with real servers `an_entity_is_found_while_another_is_crossing_to_a_dead_region`. Three planted bugs in `lab/planted/present.toml`.

**Attacked.** While others were crossing to a dead region, a parked vehicle, its rider and an earlier arrival were found, by `baton where` and by the gateway. Two aircraft on a sound border were found 24 times of 24, and 10 of 24 before the fix.
A find that is also asked for handoffs needs the regions that they came from, and times out if one is down. `--handoffs 0` does not, and the help now says so.
