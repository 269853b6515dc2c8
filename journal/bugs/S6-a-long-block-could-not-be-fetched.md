# S6. A block of over 12 MiB could not be fetched, nor any before it

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A server with a new disk never got such a block, or the history before it. It needed no attacker.

**Cause.** A mate answered with whole blocks, and stopped at one that might not fit in a frame.

**Fix.** It now answers with the block's first piece, and the backfill asks for the others one at a time, of any mate. Each piece proves itself ([A2](A2-a-block-that-no-client-can-get.md)).

**Cost.** Two new messages. A server keeps a long block in memory while a mate is fetching it.

**Tests.** `one_tick_of_any_length_is_logged_served_and_fetched_by_a_new_disk`, `a_new_disk_gets_a_long_block_and_the_history_before_it`.

**Attacked.** A mate that catches up fetches inputs, and needs no piece. A liar could slow another mate's fetching: [A18](A18-a-liar-slowed-a-mates-backfill.md).
