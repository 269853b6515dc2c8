# K52. A border with a neighbour that did not acknowledge stays held for good

**State:** open

**Found by.** The author of [A6](A6-colluders-filled-a-neighbours-memory.md)'s fix, whose cost it is.

**How it shows.** More than f of a group send releases and acknowledge no verdicts. Their neighbour stops reading them. Even once they are mended, entities stay held at that border, and those that were released stay frozen.

**Cause.** An acknowledgement comes in a batch, and batches are consumed in order. Those before it would each add to an outbox that is full.

**Fix.** None was built. A timeout cannot give an entity back, since the neighbour may have it. The region would have to take a certified acknowledgement out of order, which is a new input of a block.

**Test.** `a_neighbour_that_acknowledges_at_last_is_read_again` is expected to fail.
