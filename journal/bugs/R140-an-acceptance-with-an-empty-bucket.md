# R140. The audit passed an acceptance that `records_max` forbids

**State:** fixed

**Found by.** Reading. [A31](A31-a-refusal-that-the-audit-cannot-check.md) had left it.

**How it showed.** In a made-up recording, a region whose bucket of arriving records was empty accepted an entity that brought one more, and the audit passed.
It takes more than f colluders or a bug in the region, and harms only the region that accepts. But the audit blames an acceptance against every other quota.

**Cause.** The audit compared an acceptance with closures, `entities_max` and `held_bytes_max`. It looked at the bucket, which it has followed exactly since A31, only to explain a refusal.

**Fix.** An acceptance is held to the same rule as a refusal (`verdict_on_records`), and is a `WrongAdmission` if that calls for `TooManyRecords`.

**Cost.** The audit copies each agency's balance for each arrival, as it does their holdings. That was not measured.

**Tests.** `an_entity_that_has_records_is_accepted_only_while_the_bucket_has_some_left`, and a planted bug.
Real regions that empty their buckets still pass: `refusals_for_dedup_counters_pass_from_genesis_and_from_any_checkpoint`.

**Attacked.** On real processes, vehicles with guests aboard crossed to and fro with `records_max` at 150, through a kill of every server: 82 handoffs were done and 181 refused.
The audit passed from genesis and from five later starts. Reading found no difference between its rule and the region's.
