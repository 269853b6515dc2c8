# K27. One agency can cause a stampede in every region at once

**State:** open

**Found by.** The author of [lending](../lending.md).

**How it showed.** In made-up time, under the default quotas, an agency has 15,000 restless entities in each of a patch's four regions. In one second it spends more than four seconds of all its rates. With 30,000 in each it spends 80 MB, where its rates are 7 MB a second.

**Cause.** Savings are each region's own. Each lets the agency spend `motion_bytes_per_tick` of them in a tick, whatever it is lent, so the sum grows with a server's replicas.

**Narrowed.** From format 11, a region's part of `motion_bytes_per_tick` shrinks with what it is lent. Stampedes all over a patch then cost 3.0 MB a tick, as one does.
That is not the bound that this bug's test had, which is below the price of one honest stampede: [the region's rules](../region-rules-11.md) has the arithmetic.
That several agencies' shares can fill a server's thread from f = 2 on is a lack of speed, and was not played.

**Still open.** The load that showed it spends 2.4 MB a tick, which is under the shared peak, so its test fails as it did. The rule stops the cost from growing with a server's regions, and no more.
A fix must bound a patch's spending over a second and still carry a stampede that lasts for twelve, or else the limit must be argued and the bound given up.

**Tests.** `stampedes_all_over_a_patch_cost_no_more_than_one_burst_of_the_agencys_rates` is expected to fail. What the rule gains is held by `from_format_11_stampedes_all_over_a_patch_cost_no_more_in_a_tick_than_one_does` and `one_agency_has_two_stampedes_in_one_patch`.
