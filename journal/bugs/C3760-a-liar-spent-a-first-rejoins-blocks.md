# C3760. A liar spent the blocks that an honest server's first rejoin had earned

**State:** fixed

**Found by.** A tester of the fixes, with a program that held one server's key.

**How it showed.** In a pause, with f = 2, six regions and 2.5 million entities, the liar kept asking to rejoin. An honest server's first empty disk took 122 s to rejoin, and 8 s beside a quiet liar.

**Cause.** The fix of [C3003](C3003-a-liar-filled-disks-in-a-pause.md) refilled the bucket once for each server, but each region asks only once it has caught up. The liar used up the refill in 2 s, and the later regions got a block a minute. The model had one region.

**Fix.** A server's first request in each region earns f+4 blocks, in place of one burst for all. See [the pace](../blocks-without-ticks.md#the-pace).

**Cost.** With 20 regions and f = 1, a liar's requests earn 300 blocks in one pause and edition, where they earned 276.

**Tests.** `a_liar_cannot_spend_the_blocks_that_a_first_rejoin_needs_for_a_later_region`, and the flaw `RefillsOnceForAllRegions` of the model `idle::pace`.
