# R5. A restart counted as a commit, so a long outage was played through

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** The power was back after 50 s and the network after 100. The world played all the missed ticks, though `outage_s` was 60.

**Cause.** Any news of a later tick counted as movement, even from the server's own log or from a mate's.

**Fix.** Only a further lock by the server's own replica counts, or the word of f+1 agencies (see M10).

**Cost.** None.

**Tests.** `a_restart_during_an_outage_does_not_count_as_a_commit`, `hearing_of_an_old_commit_during_an_outage_is_no_sign_that_the_world_moves`.

**Attacked.** The test of M28 also switches a world that is behind off for 61 s, and it is interrupted.
