# G1540. A faster speed ended the calls that were under way

**State:** fixed

**Found by.** Reading [the lease](../given-up-calls.md#the-lease-under-test), and then a test on real processes.

**How it showed.** After a change from a tenth of real time to ten times, a Python call's last tick had passed although its caller still waited. The rest of its commands would be `expired`.

**Cause.** The gateway counted a lease's 15 s at the present speed, and Python took an offer up only a second later.

**Fix.** A lease follows the changes of speed that are planned, and Python asks and prolongs within the 2 s by which each is announced.

**Tests.** `test_a_call_outlasts_a_change_from_the_slowest_speed_to_the_fastest`.
