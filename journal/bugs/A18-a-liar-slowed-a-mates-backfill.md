# A18. A liar made a mate pay for a whole long block with each piece

**State:** fixed

**Found by.** A second reader, attacking the fix of [S6](S6-a-long-block-could-not-be-fetched.md).

**How it showed.** A server kept one long block of each region for mates that fetch it. Any request for another height dropped it, and the next honest request was charged for reading it all again.

**Cause.** All mates shared that one place.

**Fix.** Each mate has its own.

**Cost.** A server may hold one block for each mate and region, for five seconds after it was last asked for. The mate is charged for reading it.

**Tests.** `a_liar_cannot_make_a_mate_pay_for_a_whole_block_with_each_piece`.

**Attacked.** By reading. A liar now displaces only its own block. Nothing was found.
