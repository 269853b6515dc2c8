# M21. A lying leader kept the lead for as long as the clock kept changing

**State:** fixed

**Found by.** The simulator. The review of `b7cb232` listed the failing seed.

**How it showed.** In seed 10001088872 three changes in a row each began the wait for a liar's block again, until the world was interrupted.

**Cause.** A server blamed no leader for the time before its newest schedule, whatever that had changed.

**Fix.** The wait begins again only if the schedule gives another time to the next tick of one of the server's replicas.

**Cost.** None.

**Tests.** `a_leader_that_proposes_nothing_is_deposed_however_often_the_clock_is_changed`, and the seed.

**Attacked.** By reading: only a schedule that f+1 agencies sign, or an interruption, retimes a tick, so a liar cannot renew its own wait.
