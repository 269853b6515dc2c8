# G13. A search reported a retirement that was never committed

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A replica said `Retired` while its region stood at the tick before. A gateway passes that on as 410, though the block may lose its round.

**Cause.** `Region::locate` read the staged state, and a retirement is the one sighting that a client does not go on to prove with a snapshot.

**Fix.** A retirement that is only staged is reported as live, and the snapshot then decides.

**Cost.** None.

**Tests.** `a_search_is_not_told_of_a_retirement_that_is_not_committed`.

**Attacked.** Its test fails without the fix. Reading found nothing more.
