# G3253. A million keys aborted a gateway

**State:** fixed

**Found by.** A tester of Baton's limits, on real processes.

**How it showed.** One caller reported 1.3 million keys. Under 1 GiB, with 600 MiB resident, the gateway asked for 906 MB at once, and aborted.

**Cause.** Keys were followed for five minutes, up to two million, whatever memory was left. Their tracks were in one vector, which doubled.

**Fix.** Each track is an allocation of its own. Keys with no row under way hold a share of [the one budget](../one-budget.md), and those that have been idle for longest are forgotten when they do not fit.

**Cost.** The next row of a key that was forgotten asks its home first, as after a restart.

**Test.** `keys_that_do_not_fit_are_forgotten_and_keep_their_entities`.
