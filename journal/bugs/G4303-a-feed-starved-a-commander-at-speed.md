# G4303. At ten times real time, a feed starved a commander that was 0.8 s away

**State:** fixed

**Found by.** A tester of [the order of writes](../order-of-writes.md), before that was released.

**How it showed.** A drive from Python waited 34 s, and expired.

**Cause.** A turn lasted at most 300 ticks, which were 1.5 s. A caller needs up to two round trips and half a second to show that it has outlived a refusal.

**Fix.** A turn lasts up to 1,200 ticks.

**Cost.** A caller that dies with the turn after waiting 30 s holds its entity up for a minute, and not for 15 s.

**Tests.** None in the repository, since the session's bench times out sooner than such a round trip. The tester's script, on real processes, now has its drives applied in 6 s.
