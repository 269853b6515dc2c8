# O15. The simulator's judge took a true interruption for a false one

**State:** fixed

**Found by.** The simulator.

**How it showed.** Seed 3000000000047 failed, because a client gave its commands up as set back 700 ms after the faults had ended.

**Cause.** The judge was wrong. The clock had been resumed at 18.5 s, and the faults kept every region from committing until after 22.8 s. So `outage_s` ran out at 23.6 s, and the servers rightly stopped the clock.
The judge excused that only once an inspection had seen it, and the client heard of it first.

**Fix.** The judge also excuses it if no client has been shown a tick that fell due in the last `outage_s`. That is the rule for an interruption, worked out without asking the servers. A world that moves excuses nothing.

**Cost.** None.

**Tests.** That seed showed it at 11ed405. Later changes have altered its course, and no seed that shows it now is known.

**Attacked.** A world that moved was excused too, if it was more than `outage_s` behind. [That is mended](../changed-tests-simulator.md).
