# K27. One agency can cause a stampede in every region at once

**State:** open

**Found by.** The author of [lending](../lending.md).

**How it showed.** In made-up time, under the default quotas, an agency has 15,000 restless entities in each of a patch's four regions. In one second it spends more than four seconds of all its rates. With 30,000 in each it spends 80 MB, where its rates are 7 MB a second.

**Cause.** Savings are each region's own. Each lets the agency spend `motion_bytes_per_tick` of them in a tick, whatever it is lent, so the sum grows with a server's replicas.

**Not fixed.** No fix was built. Sharing that peak across a patch changes how blocks execute, and a lower default would help only new worlds. It costs time alone.
That several agencies' shares can fill a server's thread from f = 2 on is a lack of speed, and was not played.

**Tests.** `stampedes_all_over_a_patch_cost_no_more_than_one_burst_of_the_agencys_rates` is expected to fail.
