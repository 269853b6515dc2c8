# M5. A leaver that still voted was never told of the clock

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A leaver that restarted or missed a resume stayed interrupted or paused. With one silent agency its group then stopped.

**Cause.** News of the clock was addressed by the receiver's seats in the newest edition, and a leaver has none.

**Fix.** The news is for the server, and is read whatever region its envelope names.

**Cost.** None.

**Tests.** `a_leaver_that_still_votes_is_told_that_the_world_has_gone_on`, `a_leaver_that_still_votes_is_told_of_a_resume_that_it_missed`.

**Attacked.** By reading only. Nothing was found.
