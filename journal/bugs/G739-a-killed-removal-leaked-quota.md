# G739. A removal that a crash cut short used up `entities_max` for good

**State:** fixed

**Found by.** A tester of size and time.

**How it showed.** A gateway was killed while it removed 8,000 keys. The empty world, with a quota of 10,000, then took only 2,000 new ones.

**Cause.** Only the client joins the two steps of a removal. No read shows a key that has no entity, so nobody sent the second.

**Fix.** When a home has no room for a key, the client fetches its checkpoint, looks for the entity of each key that it does not follow, and unbinds those that are certified to be gone (`reporting/sweeps.rs`). New keys wait for that.
It also frees keys that were retired by id, and those that never got their entity, once the reservation has run out.

**Not taken.** Sweeping at each start would download every region.

**Cost.** At a home that is truly full, the first refusal takes a few seconds. That costs a checkpoint and a step for each such key, once in five minutes.

**Tests.** `keys_that_a_crash_has_left_without_entities_use_up_no_quota`.
