# R3405. `baton recorders` said that a recorder had reached ticks which were never played

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A recorder's only group halted at tick 60. Half a minute later it had "reached tick 561".

**Cause.** When all its regions are excused, a receipt has the tick that is due. That is meant for the hold, but was shown as progress.

**Fix.** If no region of its runs, the view has the least tick that it has signed for in any.

**Cost.** None.

**Tests.** `a_recorder_whose_regions_have_all_halted_has_reached_only_their_last_tick`.
