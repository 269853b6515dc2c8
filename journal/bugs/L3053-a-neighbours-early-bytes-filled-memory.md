# L3053. One liar next door could make a server hold gigabytes for good

**State:** fixed

**Found by.** A tester of the control plane, with a liar that held one server's key.

**How it showed.** The liar sent 119 MiB of early bytes to a server with 32 replicas, and hung up. The server grew from 27 MiB to 2,180, and stayed so.

**Cause.** An empty batch counted as 4 bytes, and took about 72. Any region of a chain passed for its anchor, so a seat had 32 rooms. Only its sender's next bytes emptied a room.

**Fix.** A batch counts for its memory. A seat has a room only under its chain's anchor. Stretches that have had no certificate for ten seconds are dropped.

**Cost.** A batch whose certificate takes longer than that is asked for again. So is one that is sent ahead under an old anchor, while chains merge.

**Tests.** `a_short_batch_counts_for_the_memory_that_it_takes`, `a_seat_has_one_room_for_its_chain_and_one_stretch_for_each_border_of_a_block`, `bytes_that_get_no_certificate_are_dropped_though_their_sender_says_no_more`.
