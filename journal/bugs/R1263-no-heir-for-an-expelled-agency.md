# R1263. A second branch asks an expelled agency to name its heir

**State:** open

**Found by.** Trials of [R801](R801-a-second-try-gives-back-a-changed-key.md)'s fix, on real processes.

**How it shows.** One of five agencies is expelled in a branch. A second branch of the same parent is then refused until that agency's server has an heir. No listed server can be it, since each shares a group with the leaver. An expulsion in the parent itself is no trouble.

**Cause.** An expulsion spreads a server's seats over several others, and `--heir` gives them all to one.

**What to do.** Agree on a new key that the expelled agency does not have, give it as `--heir SERVER=KEY`, and expel the agency again in the new branch. Until then that server counts as a fault.

**To try.** Spread the seats as an expulsion does, by a rule that every agency works out alike.

**Test.** `test_a_second_try_needs_nothing_from_an_agency_that_the_first_has_expelled`, which is expected to fail.
