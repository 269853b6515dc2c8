# K27. One agency can cause a stampede in every region at once

**State:** limit

**Found by.** The author of [lending](../lending.md).

**How it showed.** In made-up time, under the default quotas, an agency has 15,000 restless entities in each of a patch's four regions. In one second it spends more than four seconds of all its rates. With 30,000 in each it spends 80 MB, where its rates are 7 MB a second.

**Cause.** Savings are each region's own. Each lets the agency spend `motion_bytes_per_tick` of them in a tick, whatever it is lent, so the sum grows with a server's replicas.

**Narrowed.** From format 11, a region's part of `motion_bytes_per_tick` shrinks with what it is lent. Stampedes all over a patch then cost 3.0 MB a tick, as one does.
That is not the bound that this bug's test had, which is below the price of one honest stampede: [the region's rules](../region-rules-11.md) has the arithmetic.
That several agencies' shares can fill a server's thread from f = 2 on is a lack of speed, and was not played.

**Why it is a limit.** A region sees entities and their plans, and not why they move. So whatever one agency's honest stampede may spend, a hostile agency may spend too, by giving the same plans to as many entities. These are one shard's figures, under the default quotas:

| | in one second | in twelve |
| --- | --- | --- |
| the agency's rates, for four regions | 7.1 MB | 85 MB |
| this bug's bound: one burst of four seconds, and the rates from then on | 28.3 MB | 106 MB |
| one stampede of 60,000 crossings a second, at 470 bytes each | 28.2 MB | 338 MB |
| two in one shard, as in `one_agency_has_two_stampedes_in_one_patch`, whose people cost about a tenth less | 56 MB | |
| the most that the shared peak allows | 61 MB | until its savings are gone |

So any rule that carries one stampede lets an agency spend four times its rates for twelve seconds, and any that carries two lets it spend twice the bound in one second. The present peak is 8% above that.
These rules were weighed, and none was built:

- *A cap of 1.416 MB a tick for the shard* passes this bug's test to the letter, which looks at one second. It leaves one stampede 0.4% to spare, so a byte more of attributes, or a late tick, holds the crowd. It fails the test of two, and still allows three times the bound in twelve seconds.
- *Savings pay only for crossings, and not for turns* passes too, since the test's entities turn. A hostile agency would cross instead, for the same bytes.
- *One peak for the whole world* would spare the other shards, though not the worst one. The control plane would have to grant it before an honest crowd could cross.

What is left costs time alone. A world that expects no stampede can lower the peak, as [the limits](../../docs/limits.md#what-one-agency-can-still-do) say. [A second reading](../limits-second-reading.md) upholds this for one shard.

**Tests.** `stampedes_all_over_a_patch_cost_no_more_than_one_burst_of_the_agencys_rates` is still expected to fail, with the same load and bound. What the rule gains is held by `from_format_11_stampedes_all_over_a_patch_cost_no_more_in_a_tick_than_one_does` and `one_agency_has_two_stampedes_in_one_patch`.
