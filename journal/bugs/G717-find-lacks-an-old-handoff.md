# G717. In a busy region, a find takes its whole timeout and lacks an old handoff

**State:** fixed in part

**Found by.** A tester of the servers. It is what is left of G713.

**How it showed.** A truck had crossed 80 s before, and its region had been busy since. The find took 10 s, and gave the truck with `handoffs_problem` and no handoff.

**Cause.** An entity does not say when it arrived. So the search reads every block since, and servers give a client old blocks at 10 MB/s.

**Fix.** A server's sighting says since when the entity has been live there. The search begins at that tick, once f+1 agree on it.

**What is left.** Nobody keeps when an earlier stay began. So the handoff before a long stay in a busy region that the entity has left is still sought block by block.
An index of every arrival for `keep_ticks` would take a server over 100 MB in a stampede, and was not built.

**Cost.** Five bytes in a sighting, and one more search for a find with handoffs.

**Tests.** `an_old_handoff_is_found_in_a_busy_region`. `the_handoff_before_an_earlier_long_stay_is_found_too` is expected to fail. They count blocks in place of seconds.
