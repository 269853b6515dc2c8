# M704. A countersigned pause names no group and then moves, or names them all

**State:** fixed

**Found by.** A tester of amendments and the clock.

**How it showed.** A gateway that had read nothing answered tick 211 with no `unreached`, and the world paused at 243. After one snapshot, each pause of a sound world named every region.

**Cause.** A countersigned change returned as soon as it was decided, with no roll call and no wait for levelling. A server that had never been asked counted as in time, and one that had been asked earlier as not.

**Fix.** Once it is decided, a countersigned motion ends through `Submission::advance` like any other. A server that has not said how far it voted may have voted for anything.

**Cost.** One round trip to the servers, as for any other change.

**Tests.** `a_countersigned_pause_names_no_sound_region_and_a_change_names_the_speed_that_it_calls_off` and `a_group_that_was_never_asked_how_far_it_voted_is_not_known_to_keep_to_a_pause`.
