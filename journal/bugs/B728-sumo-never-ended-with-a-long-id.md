# B728. `baton-sumo` never ended if a car's id was too long for a key

**State:** fixed

**Found by.** A tester of the clients and connectors.

**How it showed.** A scenario of 5 s had not ended after 30 s.

**Cause.** It repeated the last removal until every row was confirmed, and that row is always refused.

**Fix.** A key that is refused as invalid has no entity to remove.

**Cost.** None.

**Tests.** `test_a_scenario_ends_though_a_cars_id_is_too_long_for_a_key`.
