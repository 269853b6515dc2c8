# G717. In a busy region, a find takes its whole timeout and lacks an old handoff

**State:** open

**Found by.** A tester of the servers. It is what is left of G713.

**How it showed.** A truck had crossed 80 s before, and its region had been busy since. The find took 10 s, and gave the truck with `handoffs_problem` and no handoff.

**Cause.** An entity does not say when it arrived. So the search reads every block since, and servers give a client old blocks at 10 MB/s.

**What a fix needs.** The tick of the arrival, in the entity or from an index on the servers. That changes the format or the protocol, and was not tried.

**Tests.** `an_old_handoff_is_found_in_a_busy_region` is expected to fail. It counts blocks in place of seconds.
