# B808. From a saved state, random flows give other cars

**State:** open

**Found by.** A tester of the bridges, as a lead.

**How it showed.** With three Poisson flows, cars left up to 16 s from their times, and 265 came where 270 had.

**Cause.** It is in SUMO 1.28: the program `sumo` does the same. A restart without `--load-state` is not affected.

**Weighed.** `--precision 6` and `--save-state.precision 12` did not help. Without the route file three runs of four were right, but the demand that SUMO had yet to read would be lost.

**Tests.** `test_random_flows_go_on_from_a_saved_state_as_they_would_have`, which is expected to fail.
