# G176. A client never gets a checkpoint that takes too long on its link

**State:** fixed

**Found by.** It is what the fix of [M127](M127-a-checkpoint-too-large-for-the-link.md) left.

**How it showed.** In made-up time, a checkpoint took 14 s on a client's link, and the servers kept each for about 6 s. The client began again with a newer one each time, and had none after 90 s.
It had one in 15 s if they were kept for longer. With the default limits a checkpoint is kept for two minutes or more, which is some 700 MB on 50 Mbit/s, or 15 MB on 1 Mbit/s.

A gateway gives up sooner. On real processes, behind a link of 1 Mbit/s, it timed out three times in a row on a checkpoint of 3.4 MB, and its watch named the region as stale throughout.
That link was too small for the region's blocks as well. On 10 Mbit/s the watch was current. No answer was wrong.

**Cause.** Only a mate's requests claim a checkpoint, so servers delete one that a client is fetching. And a fetch that ends keeps none of its chunks.
A gateway allows 30 s for a region of its live picture (`gateway/src/live/pump.rs`), and two minutes for the density. A snapshot or a find has only its `--timeout`. Up to eight downloads share the link meanwhile.

**Fix.** A client's request for a chunk claims the checkpoint, as a mate's does. All of an agency's clients count as one mate, with f+2 claims in a region. A gateway allows a fetch an hour.

**What is left.** A claim lasts six seconds for each MB. So on under 1.3 Mbit/s a large checkpoint can still go before it is whole, for a client as for a mate. Some such bound must stand, or one slow reader could fill a disk.

**Cost.** Any agency can make a server keep a region's blocks as long as a lying mate could, and f+2 of the checkpoints of that time. A slow fetch holds up that region's others for longer.

**Tests.** `a_client_gets_a_region_that_takes_longer_than_a_checkpoint_is_kept`, in which a real client fetches from real servers, in made-up time. It was seen to fail without the claims. `a_checkpoint_and_the_blocks_after_it_are_kept_while_a_client_asks_for_its_chunks` checks one server alone.

**Attacked.** Eight downloads from a group that was cut off kept every place for that hour. They no longer count. Only a tester's script has checked that.
