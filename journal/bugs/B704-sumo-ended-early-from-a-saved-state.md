# B704. From a saved state, `baton-sumo` ended early and removed cars that were driving

**State:** fixed

**Found by.** A tester of the bridges.

**How it showed.** With three people waiting for a bus in the state, it ended at 261 s. SUMO has three cars until 10,144 s.

**Cause.** libsumo 1.28 subtracts those who wait for a ride twice from its count of what is expected, if they were loaded. The bridge ended when that count was exactly 0.

**Fix.** It adds back the people who wait at the load, and never ends while a vehicle is on the road.

**Not chosen.** Only looking whether the road is empty. That loses cars that have yet to depart.

**Cost.** None. libsumo does not list containers, so any that wait in a saved state are not added back.

**Tests.** `test_a_saved_state_with_people_who_wait_ends_when_the_whole_scenario_does`.
