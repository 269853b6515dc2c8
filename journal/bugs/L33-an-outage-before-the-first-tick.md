# L33. The simulator knew of no outage before the first tick

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 10076008010 a client was told that the world's clock had been set back, and the judge called that false.

**Cause.** It was true. The storm had kept every group from showing a single tick for the world's `outage_s` of 5 s, so the servers stopped their clocks, as they must.
The judge measured an outage from the newest tick that a client had been shown, and with no such tick it took it that there could be none.

**Fix.** The judge then measures from the first tick's time, by the same rule as for any other. The servers and clients are unchanged.

**Cost.** None.

**Tests.** The seed is in `seeds_that_once_failed_pass`.

**Attacked.** A second reader agrees. A world with no tick is excused only once its first is `outage_s` overdue, and only in a run whose clock may be disputed, as for any later tick.
The same change made `check_sound_regions` stricter, and the words that it looks for are those of the audit.
