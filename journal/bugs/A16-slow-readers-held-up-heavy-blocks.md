# A16. Two slow readers held up all heavy blocks for their agency's other clients

**State:** fixed

**Found by.** A second reader, attacking the fix of [A2](A2-a-block-that-no-client-can-get.md).

**How it showed.** While two clients of an agency were each reading a long block, no other was sent any block of 64 KiB or more, of any region. On a slow link that lasts minutes.

**Cause.** A subscription remembered only that its next block was heavy, so every heavy block waited for one of the two places for long ones.

**Fix.** It remembers the block's length too, and only a block that goes in pieces needs a place.

**Cost.** None. Such a block still waits for its agency's slow readers, at that server.

**Tests.** `two_slow_readers_of_long_blocks_do_not_hold_up_their_agencys_shorter_ones`.

**Attacked.** By reading. The transfers test asks `has_place` what it asked `hold_up`, with the same cases. A shorter block still needs a place once its agency has nearly 16 MiB queued ([A17](A17-many-clients-of-one-heavy-block.md)).
