# A70. A small `records_max` refilled many times as fast as it says

**State:** fixed

**Found by.** A second reader, attacking the fix of [A13](A13-dedup-counters-that-arrive.md).

**How it showed.** By attacking [A13](A13-dedup-counters-that-arrive.md). With `records_max = 60`, an agency could spawn in every tick: 12,000 times in ten minutes, where the world file allows 120.
So it could take more than its stated share of a server's memory, against promise 63. The default quota was exceeded by 8,000.

**Cause.** The refill was rounded up to whole records a tick.

**Fix.** The gain of a tick depends on its number, so that any 12,000 ticks in a row add up to exactly the quota (`Quotas::records_gained_in`). The regions and the audit share that function, and it needs no state.

**Cost.** An agency with a tiny quota now waits as long as that quota says. The rule is part of the protocol, so all servers must be of one version.

**Tests.** `a_small_quota_of_records_refills_no_faster_than_it_says`. Four older tests had relied on a record a tick. `a_crowd_with_many_dedup_counters_gets_in_whole_and_no_faster_than_the_quota_refills` has a tighter bound.
`entities_that_were_refused_for_their_dedup_counters_get_in_as_the_quota_refills` runs to tick 300, and wants refusals up to the first refill and none after it.
`a_guests_dedup_counters_do_not_keep_its_hosts_vehicle_out` is given records in the source, so that the same counters are made.
`refusals_for_dedup_counters_pass_from_genesis_and_from_any_checkpoint` has a quota of 60 for one of 2, which no longer refills within its run, and still wants 100 refusals.

**Attacked.** A second reader checked the four changed tests. The region's three are as strict as before. The audit's no longer meets a full bucket that refills, so an audit that forgot the cap passed it.
`a_bucket_of_records_that_is_full_gains_nothing` now catches that, and `a_refusal_for_dedup_counters_is_false_from_the_very_tick_that_refills_the_bucket` a refill that is missing or a tick out.
