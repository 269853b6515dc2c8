# G176. A client never gets a checkpoint that takes too long on its link

**State:** open

**Found by.** It is what the fix of [M127](M127-a-checkpoint-too-large-for-the-link.md) left.

**How it showed.** In made-up time, a checkpoint took 14 s on a client's link, and the servers kept each for about 6 s. The client began again with a newer one each time, and had none after 90 s.
It had one in 15 s if they were kept for longer. With the default limits a checkpoint is kept for two minutes or more, which is some 700 MB on 50 Mbit/s, or 15 MB on 1 Mbit/s.

A gateway gives up sooner. On real processes, behind a link of 1 Mbit/s, it timed out three times in a row on a checkpoint of 3.4 MB, and its watch named the region as stale throughout.
That link was too small for the region's blocks as well. On 10 Mbit/s the watch was current. No answer was wrong.

**Cause.** Only a mate's requests claim a checkpoint, so servers delete one that a client is fetching. And a fetch that ends keeps none of its chunks.
A gateway allows 30 s for a region of its live picture (`gateway/src/live/pump.rs`), and two minutes for the density. A snapshot or a find has only its `--timeout`. Up to eight downloads share the link meanwhile.

**Fix.** None was tried. Clients could claim as mates do, but then every agency of the world, and not only a region's 3f others, could make a server keep checkpoints and blocks for longer. That needs a bound of its own, for promise 63.
The gateway's limit could count only the time in which no chunk comes. But a region's fetches take turns, so a slow one would then hold up its snapshots for longer.

**Cost.** None.

**Tests.** Expected to fail: `a_client_gets_a_region_that_takes_longer_than_a_checkpoint_is_kept`. `a_checkpoint_that_is_still_kept_is_fetched_though_newer_ones_are_made_meanwhile` shows that the deletion is the cause.
The gateway's limit has no test of its own.
