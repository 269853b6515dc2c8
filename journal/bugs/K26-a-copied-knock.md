# K26. Whoever copies a knock can have its agency left out in a flood

**State:** limit

**Found by.** A second reader of [A23](A23-a-flood-that-cannot-be-filtered.md).

**Cause.** A knock never changes, and the kernel's filter can only compare it with a list.

**Weighed.** A knock that changes each minute needs clocks that agree, and a client learns the time only once it is let in. One that is used once needs a counter that all of an agency's clients share. To leave out the knock only from the flood's addresses fails when those are many. None was built, and this is no proof.

**Tried.** A firewall that prefers addresses which have had a link keeps the queue from filling, so no knock would be left out. But it shuts out every member at a new address: see [A23](A23-a-flood-that-cannot-be-filtered.md).

**Tests.** `a_flood_with_a_knock_that_was_copied_from_the_wire_does_not_keep_its_maker_out`, which is expected to fail.

**In format 11.** An eavesdropper's packets do not pass the firewall of [A23](A23-a-flood-that-cannot-be-filtered.md). One at an admitted address is [a limit](../../docs/limits.md#floods), which the test above still shows.
