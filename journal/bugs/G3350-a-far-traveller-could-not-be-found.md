# G3350. An entity that had crossed over eight regions could not be found or reported

**State:** fixed

**Found by.** A tester at the limits, on real processes.

**How it showed.** Two aircraft flew through twelve regions of four servers, and the gateway restarted. Their reports ended as `unknown`, and finds timed out and blamed sound regions, for up to a minute.

**Cause.** Each region remembers a departure for 30 to 60 s, and a server answers for all its regions in their order. The client kept a server's first eight sightings, and so dropped the live one.

**Fix.** When a server's eight are full, its release with the fewest hops gives way. The bound on a liar's sightings stays. One for each region would have let a liar with hundreds of seats make each search quadratic.

**Cost.** None.

**Tests.** `a_long_trail_of_releases_does_not_hide_its_end` fails without the fix.
