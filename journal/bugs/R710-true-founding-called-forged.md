# R710. A late server could not be upgraded, since the true founding was called forged

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A killed world was upgraded without one server, and a region was then relocated. For the late server, `baton upgrade` said that the founding had a false proof.

**Cause.** The proof of the founding's tick was a lock, and a lock counts only while its roster is open.

**Fix.** Once a quorum of the agencies has signed the founding, a true proof counts even if its roster has been changed since. Until then it does not, since retired keys could forge it.

**Tests.** `a_founding_outlasts_the_roster_that_locked_its_last_tick_but_only_once_it_is_signed`.
