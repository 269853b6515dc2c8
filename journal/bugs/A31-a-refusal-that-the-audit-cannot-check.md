# A31. After many arrivals, the audit believes any refusal for dedup counters

**State:** open

**How it showed.** Two entities arrived in a region with a small `records_max`. It refused a third as `TooManyRecords`, though nobody had sent any command, and the audit passed.

**Cause.** Events do not show dedup counters, so the audit's bound takes each arrival to have brought 64 ([A13](A13-dedup-counters-that-arrive.md)). Under the default quotas, 17 arrivals a second use up the refill,
and 10,000 more the bucket. It takes more than f colluders, who lose no entity by it, and who could hold the border anyway. Before A13, every false reason was blamed.

**Fix.** None yet. The source could say in `Released` how many counters its release carries, and the audit could then keep the bucket exactly. That changes an event that every reader knows.
The audit cannot count them from answers, since a rejection names no entity, and a recording may begin after the commands.

**Cost.** None.

**Tests.** Expected to fail: `a_false_refusal_for_dedup_counters_is_blamed_after_other_arrivals_too`.
