# A2. One agency made a block that no client could be sent

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A crowd began to turn while its group was behind. The block that caught up had 77 MB of events, a frame holds 64 MiB, and the server hung up on every client that was owed it.

**Cause.** A block had to fit in one frame, and nothing bounds its events: an entity that meets a border or the world's edge has an event whatever its agency's budget.

**Fix.** A block of over 12 MiB goes in pieces, each with its proof against the header (`protocol/src/piece.rs`). So does one whose summary is that long.
Besides, a block takes no further tick once it has 8 MiB of events, so that catching up does not hold forty long ticks in memory at once.

**Cost.** A new response, and a new rule for valid blocks. Pieces are not packed, so such a block takes about three times the bytes on the link. A leader executes a block that it must cut twice.
The log still counts in 32 bits, so one tick must stay under 4 GiB, which is some hundred million entities in one region.

**Tests.** `two_clients_read_on_past_one_tick_that_is_sent_in_pieces`, `a_block_that_no_frame_can_hold_is_taken_in_pieces_though_a_liar_sends_a_false_one`,
`a_client_reads_on_past_a_long_block_of_a_large_crowd`, `no_valid_block_has_more_events_than_a_frame_to_a_client_can_hold`.

**Attacked.** A second reader found no way to end a block early, or to lengthen it, with a false `size`. Slow readers and crowds of clients did harm: [A16](A16-slow-readers-held-up-heavy-blocks.md), [A17](A17-many-clients-of-one-heavy-block.md).
