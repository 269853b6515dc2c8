# L3056. One lying server could make a mate hold over a gigabyte

**State:** fixed

**Found by.** A tester that played a lying server.

**How it showed.** In a pause, the liar sent 16 MiB of outlines for a later height, each with a bill of 125,000 one-byte clauses. Its mate grew from 33 MiB to 1,350, and stayed so.

**Cause.** An early message counted as twice its length, and a clause takes 88 bytes in memory. Any part of any outline could hold a bill, though only the clerk of format 8 ever proposed one.

**Fix.** Clauses count for their memory. An outline with a bill is refused, unless it is region 0's in a world that began in format 8.

**Cost.** None.

**Tests.** `a_bill_in_an_early_outline_is_held_neither_in_a_world_that_has_no_clerk_nor_beyond_its_senders_room`.
