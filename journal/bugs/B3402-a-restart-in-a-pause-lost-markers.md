# B3402. A TAK bridge that restarted in a long pause lost the markers that were placed in it

**State:** fixed

**Found by.** A tester of the clients and connectors.

**How it showed.** A fire that lasts 40 s was marked in a pause of 44 s. The bridge was restarted before the resume, and the fire never came.

**Cause.** A running bridge ages things by the time for which the clock has run, but it aged what it remembered by the wall clock.

**Fix.** A remembered thing has aged for as long as the schedule says that the clock has run since its event came, also when a server repeats that event.
That rule alone would bring back in a branch every marker that had gone stale in its parent, since the branch's clock has not run at all. So each record names the world in which it was heard, and another world's ages in wall time, as before.

**Cost.** The memory has a new format. Format 11's is read, but names no world, so its markers age in wall time.

**Tests.** `a_remembered_marker_has_not_aged_in_a_pause_of_the_world_in_which_it_was_heard` and `test_a_marker_does_not_go_stale_in_a_pause_though_its_bridge_restarts`.
