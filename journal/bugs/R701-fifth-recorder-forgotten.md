# R701. With five recorders, the dead one was the one that was forgotten

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** Five recorders of one agency divided a crew with `--regions`. One was killed, and lost 3,400 ticks with no warning.

**Cause.** A server kept the four places that had moved last.

**Fix.** The room is counted in regions' ticks, and holds 256 recorders with eight of each region. Past that, the places that are furthest ahead go, and the server logs it.

**The same mistake elsewhere.** A live recorder of one region ended a lost recorder's warning in all regions. It now ends it in that region alone.

**Cost.** By arithmetic, a hostile agency can make a server of 32 regions log 9 kB at each heartbeat, where it was 0.8 kB.

**Tests.** `the_recorder_that_is_furthest_behind_is_warned_of_however_many_there_are` and `a_recorder_of_one_region_does_not_end_the_warning_that_another_is_lost`.
