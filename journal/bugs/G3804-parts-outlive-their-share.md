# G3804. The last parts of an unread stream outlive its share

**State:** open

**Found by.** A tester of the fixes, on real processes under 1 GiB of address space.

**How it showed.** As [G3803](G3803-unread-geojson-aborted-a-gateway.md). For snapshots, shapes and watches it is known from reading: the tester's 280 unread watches and 70 unread snapshots did not abort a gateway.

**Cause.** The share belongs to the task that makes the parts. When that is cut off, one part stays in the channel and one in the connection, for as long as the caller keeps that open. Enough such connections would fill the memory.

**Fix.** None yet. The connection should be closed at a cut-off, or the share should go with the parts' bytes. A share that only lasted as long as the stream would let idle connections hold the budget for ever.

**Test.** `a_part_that_is_left_unread_is_in_the_budget`, which is expected to fail.
