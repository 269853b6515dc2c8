# R1208. A running region that its recorders call halted fills its servers' disks

**State:** fixed

**Found by.** Trials of [named recorders](../named-recorders.md), on real processes.

**How it showed.** The only recorder was cut off from one group. The world ran for over three holds, that group's servers kept every tick, and `baton status` exited with 0. A lying agency whose recorders alone are named can do the same at will, which is more than the stated share of promise 63.

**Cause.** The council takes a recorder's word that a region has no more to give.

**Fix.** Servers bring the council the region's own certified header, and the recorder [counts as that far behind](../named-recorders.md#a-halt-is-not-taken-on-trust). The usual warnings and the hold follow.

**Tests.** `a_running_region_that_is_called_halted_holds_the_world_though_one_of_its_servers_is_silent`, `a_region_that_is_proven_to_run_holds_the_world_though_its_recorder_calls_it_halted`,
`no_proposer_lifts_a_hold_by_an_old_header_or_none_and_the_recorders_receipt_does` and `a_proposer_cannot_forge_a_regions_header`. In the model, the old rule is the flaw `HaltIsTakenOnTrust`.
