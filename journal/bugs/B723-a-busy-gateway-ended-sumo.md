# B723. A busy gateway ended `baton-sumo`

**State:** fixed

**Found by.** A tester of the bridges, by reading.

**How it showed.** A gateway that has too many requests in hand answers `exhausted`. Asked the time, that ended the bridge with an error. It was shown against a stand-in for the gateway.

**Cause.** Python has one error for that and for a gateway of another world.

**Fix.** The bridge looks at gRPC's code, and outlasts a busy gateway.

**Cost.** None.

**Tests.** `test_a_busy_gateway_is_outlasted_and_one_of_another_world_is_not`.
