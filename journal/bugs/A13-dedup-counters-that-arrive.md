# A13. Dedup counters that arrived with entities counted against no quota

**State:** fixed

**Found by.** The review of `b7cb232`, as a suspicion. Who then showed it is not recorded.

**How it showed.** Three people, each given a whole quota of records in a region of its own, walked into a fourth, which then held three quotas.

**Cause.** A record was charged only where its command was applied, and a dedup counter travels with its entity. An agency could so bring a region 64 for each of its entities there, or about 400 MB.

**Fix.** Each dedup counter beyond an entity's first two is charged on arrival, to a second bucket of `records_max`. While that is empty such a release is refused as `TooManyRecords`, and asks again in its turn.
It is a second bucket because colluders next door could otherwise empty the one that an agency needs in order to retire their forgeries. A guest may go into debt as far as its host has any left, as in [A7](A7-a-guest-kept-a-vehicle-out.md).

The audit follows that bucket by the `Carried` events, and blames a refusal that it does not explain. It does not blame an acceptance.

**Cost.** A new reason for a refusal, and a new field in each account. An agency's records in a region are bounded by about four times `records_max`: twice by its commands, and twice by arrival.
Under the default quotas, arrivals can go on bringing a thousand such counters a second.

**Tests.** `dedup_counters_that_arrive_count_against_the_destinations_quota`, `entities_that_were_refused_for_their_dedup_counters_get_in_as_the_quota_refills`,
`a_guests_dedup_counters_do_not_keep_its_hosts_vehicle_out`, `a_refusal_for_dedup_counters_needs_earlier_arrivals_that_could_have_brought_them`.

**Attacked.** By reading, a crowd that at most two clients command is charged nothing, and never refused. Colluders next door can keep the second bucket empty, which holds up entities that three or more clients command on that region's other borders too,
as filling the agency's quota would. The audit's first bound on the bucket was soon of no use: [A31](A31-a-refusal-that-the-audit-cannot-check.md). In a test, a crowd from three sides all gets in, at the pace of the refill (`a_crowd_with_many_dedup_counters_gets_in_whole_and_no_faster_than_the_quota_refills`). That refill was too fast for a small quota: [A70](A70-records-refill-too-fast.md).
