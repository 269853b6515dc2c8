# A9. Retirements were not limited by `records_max`

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** With a quota of 4, one agency left 1,000 notes of retired entities.

**Cause.** A retirement was charged a record, and never refused for want of one.

**Fix.** A `Retire` is answered `Busy` while its agency has no records left, before its dedup counter rises. So the client tries again.

**Cost.** An agency that is over that quota waits to retire.

**Tests.** `an_agency_with_no_records_left_leaves_no_more_tombstones`.

**Attacked.** By reading only: the answer comes before the dedup counter rises, so the command can be sent again. Nothing was found.
