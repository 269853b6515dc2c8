# R712. A killed world that was upgraded quickly ran off by itself

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** It was killed at tick 60, upgraded 20 s later, and ran on with no resume.

**Cause.** The founding keeps the running schedule, so the world was interrupted only if it had been down for `outage_s`.

**Fix.** If the founding has a running clock or unplayed ticks, the council withholds the lease, and the world is interrupted until the agencies change the clock or catch up.
The founding and its entry keep their bytes. The entries after it carry a mark, which only format 10 writes.

**Tried first.** `baton upgrade` waited out the rest of `outage_s`. That took up to 61 s by default, and beyond two minutes it only warned.

**Cost.** Four bytes in each entry until the world goes on.

**Test.** `a_world_that_is_upgraded_at_once_with_its_clock_running_comes_back_interrupted`. With an `outage_s` of 600, the world ran on without the fix.
