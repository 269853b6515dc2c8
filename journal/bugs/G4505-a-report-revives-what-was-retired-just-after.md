# G4505. A report revives a key that its program retired just after it

**State:** open

**Found by.** A second tester of [the order of writes](../order-of-writes.md), which caused it. It takes no fault, but the calls must overlap.

**How it showed.** One thread reported a key, and another retired it 35 ms later. The key came back in 24 and 25 of 80 rounds, and in none at `91fc6f47`. In the same way a report undoes a later drive, in 15 of 80, which `91fc6f47` does too.

**Cause.** By reading, both land in one tick and the retirement runs first. The report meets `Gone`, and `pass_removal` in `reporting/track.rs` dates it after that.

**Fix.** Not tried. A row must not pass a retirement that its own client issued after the row's batch. G4505 to G4508 share one cause: a write that waits for its caller leaves its key's queue. One queue for each key, in the order of arrival, should replace `Parking`.

**Tests.** `test_one_gateways_writes_to_a_key_keep_their_order`, which is expected to fail. It does not force the order.
