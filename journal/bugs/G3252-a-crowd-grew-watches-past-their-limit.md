# G3252. A crowd took watches past their limit

**State:** fixed

**Found by.** A tester of Baton's limits, on real processes.

**How it showed.** 300,000 people walked into a region that had 150 watches. Under 2 GiB the gateway aborted.

**Cause.** Only a watch's first table was judged. Later ones used `Share::set`, which could not fail. Wide watches and those of a replay had the same mistake.
The budget also counted entities, whatever memory there was, and left out the update that waits for a slow reader.

**Fix.** `Share::set` is gone. A watch claims bytes of [the one budget](../one-budget.md) before it works out an update, and ends with `exhausted` if they cannot be had. A table gives its memory back once the crowd has passed.

**Cost.** A large watch can now end in the middle, as it could when the gateway stopped. A small one goes on.

**Test.** `watches_that_a_crowd_walks_into_end_until_the_rest_fit_and_a_small_one_goes_on`.
