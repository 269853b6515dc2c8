# R1208. A running region that its recorders call halted fills its servers' disks

**State:** open

**Found by.** A tester of [named recorders](../named-recorders.md), on real processes.

**How it showed.** The only recorder was cut off from one group. The world ran for over three holds, that group's servers kept every tick, and `baton status` exited with 0. A lying agency whose recorders alone are named can do the same at will, which is more than the stated share of promise 63.

**Cause.** The council takes a recorder's word that a region has no more to give.

**Done so far.** After a quarter of the hold `baton status` says `UNRECORDED` and exits with 3, and `BatonRegionUnrecorded` fires. No tick is lost.

**What is left.** Nothing bounds it. A server could bring the council a certified header of such a region, which would end the excuse, so that the world is held. That needs a change of the agenda and of the model.

**Tests.** `a_region_that_plays_on_while_all_its_recorders_call_it_halted_is_known_of`. `a_region_that_is_proven_to_run_holds_the_world_though_its_recorder_calls_it_halted` is expected to fail.
