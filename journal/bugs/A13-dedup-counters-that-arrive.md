# A13. Dedup counters that arrive with entities count against no quota

**State:** open

**How it showed.** By reading, and then in a test: three people, each given a whole quota of records in a region of its own, walk into a fourth, which then holds three quotas.

**Cause.** A record is charged where its command is applied, and a dedup counter travels with its entity. An agency can so bring a region up to 64 for each of its entities there,
which under the default quotas is about 400 MB, for ten minutes. Its motion budget pays for carrying them, and nothing is lost.

**Fix.** None yet. The destination could refuse such a release while the agency has no records left. But events do not show dedup counters, so the audit could not tell that refusal from a false one.
To drop the counters instead would let a command apply twice.

**Cost.** None.

**Tests.** `dedup_counters_that_arrive_count_against_the_destinations_quota`, which is expected to fail.
