# B804. A replay's header named a gap in a region that had the tick

**State:** fixed

**Found by.** A tester of the map, in Chromium.

**How it showed.** With `--with`, it named regions 0 and 1, while region 1 was drawn as recorded.

**Cause.** Regions' gaps that overlap are listed as one.

**Fix.** The header names only those that are hatched.

**Tests.** `test_a_gap_is_not_said_to_be_in_a_region_that_has_the_tick`, which puts such a gap into the gateway's answers.
