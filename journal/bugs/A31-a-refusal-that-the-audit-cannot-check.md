# A31. After many arrivals, the audit believes any refusal for dedup counters

**State:** fixed

**Found by.** A second reader, attacking the fix of [A13](A13-dedup-counters-that-arrive.md).

**How it showed.** Two entities arrived in a region with a small `records_max`. It refused a third as `TooManyRecords`, though nobody had sent any command, and the audit passed.

**Cause.** Events did not show dedup counters, so the audit's bound took each arrival to have brought 64 ([A13](A13-dedup-counters-that-arrive.md)). Under the default quotas, 17 arrivals a second used up the refill,
and 10,000 more the bucket. It takes more than f colluders, who lose no entity by it, and who could hold the border anyway. Before A13, every false reason was blamed.

**Fix.** A new event, `Carried`, follows a `Released` or an `Arrived` for each member who has records. The audit charges the destination's bucket by its arrivals' events, checks those against the source's,
and so knows the one verdict that `records_max` calls for. It is an event of its own, and not a field, so that a handoff without records is encoded as before.

**Cost.** A new event in the format, of four bytes, only for entities that three or more clients have just commanded. `baton watch` shows it. An acceptance with an empty bucket was not blamed until [R140](R140-an-acceptance-with-an-empty-bucket.md).

**Tests.** `a_false_refusal_for_dedup_counters_is_blamed_after_other_arrivals_too`, `a_refusal_for_dedup_counters_needs_an_empty_bucket_and_a_member_who_has_records`,
`a_destination_cannot_empty_its_bucket_with_records_that_never_came`, `entities_that_were_refused_for_their_dedup_counters_get_in_as_the_quota_refills`.

**Attacked.** Real regions refused some hundreds of entities as `TooManyRecords`, and the audit passed them all, from genesis and from checkpoints of different ticks (`refusals_for_dedup_counters_pass_from_genesis_and_from_any_checkpoint`).
By reading, packing carries the event in its plain form, and the mirror, the exports, the gateway, `baton watch` and the witness show it or pass over it.
