# R3100. Dropping a dead recorder deletes the ticks that its successor was named to get

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** The only recorder stopped at tick 200. At tick 1,600 the agencies named another and dropped the first, in the manual's order. Ticks 203 to 1,477 were then in no recording and on no server. An expulsion did the same.

**Cause.** What had been recorded was known only from the receipts of listed recorders. With none, servers kept the ticks after the successor's naming.

**Fix.** A recorder that leaves the list [bequeaths](../recorded-ticks.md) how far it had got. An expelled agency's stays listed until each of its regions has another. `baton recorders` no longer shows the tick of a naming as one that was reached.

**Cost.** An entry that has a bequest has a new layout. If an expelled agency had the only recorder, the world is held an hour later, unless the others name one or drop it.

**Tests.** `a_drop_gives_up_no_tick_that_the_next_recorder_has_yet_to_fetch`, `an_expelled_agencys_recorder_can_file_no_more_and_is_dropped_once_it_has_an_heir`,
`a_recorder_that_was_named_in_format_11_has_its_ticks_kept_through_the_upgrade_and_its_drop`, and the seeded `no_tick_is_deleted_that_no_recording_has_unless_operators_dropped_the_last_recorder`.
