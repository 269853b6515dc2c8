# K45. A command waits for an unreadable region that has its copy

**State:** open

**Found by.** A reader of the documents.

**How it showed.** The entity had left for a sound region. Its command had no answer until the first region could be read.

**Cause.** The copy may have applied just before the release, and only that region's blocks say whether it did.

**Not taken.** A second copy is kept out by the entity's counter for 200 ticks. But `Replayed` does not say whether the first applied or was rejected, and a forgery has no counter ([K1](K1-one-command-for-two-entities.md)).
A release shown by the destination would not end a copy that waits, since the entity may come back ([G700](G700-a-command-applied-twice.md)). Neither was built.

**A second reader's verdict.** The wait is needed if the copy has applied, since only that region has the answer. For a pinned copy that was lost, the argument is too strong.
`Replayed` need not be told: the client could then wait as it does now. And the destination's whole blocks say from which neighbour an entity came, which tells it from a third region's forgery.
So a second copy would be safe if it were for that very stay, and ended no later than the first one's counter. That leaves 200 ticks, of which noticing the stall takes at least 20.
It is not built. It needs two copies outstanding, also in the journal of an event list, and each earlier exception to [that rule](../one-copy.md) let a command apply twice. A gateway already lets later commands pass at its timeout.

**Tests.** `a_command_goes_on_though_the_region_that_has_its_copy_cannot_be_read` is expected to fail.
