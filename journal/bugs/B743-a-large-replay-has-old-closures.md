# B743. A replay of a large world shows the closures of its last checkpoints

**State:** fixed

**Found by.** A tester of the bridges' fixes.

**How it showed.** By reading: it is what remains of [B713](B713-a-replay-hid-a-closure.md) beyond 256 regions or 100,000 entities. The header says of what time they are.

**Cause.** Regions that are not loaded are described from their checkpoints.

**First fix.** When a tick is asked for again after a second, each region is played on to it from its checkpoint, eight at a time, and only its count is kept. The manual's "In a large world, closures and counts are those of the last checkpoints" is gone, since it promised less.
While it plays, two threads read each region's blocks for closures, from its checkpoint on, once for all viewers. Until that is done, its next checkpoint tells. Up to 16 regions whose closures have changed are loaded, and so are exact.

In a world of 272 regions and 3,000 still entities, four regions were closed for 300 ticks. A new gateway was played through that, once at each speed, on a busy machine:

| speed | closures shown, by checkpoints alone | with the blocks | CPU before, and after |
| --- | --- | --- | --- |
| 1 | 35 of 140 | 140 of 152 | 1.6 and 8.6 s, in 20 s |
| 10 | 2 of 8 | 8 of 16 | 0.8 and 3.8 s, in 4 s |
| 30 | 1 of 4 | 2 of 4 | 0.5 and 1.4 s, in 1.5 s |

**What that left.** A replay that plays could miss a closure while its region's blocks are still unread: for some seconds after a jump or a checkpoint, and throughout if it plays faster than they are read.
So it does beyond 16 such regions, and over 1,800 ticks after a region's last recorded checkpoint. A recorder leaves out those that are larger than the blocks before them. The map's header says of what time they are.
No block's header tells of a closure, so to miss none the gateway would have to unpack every region's blocks at up to 30 times their pace. Over 32 resting viewers at different ticks may push out each other's counts.

A tester's lead was right too: until the next status after a jump, the map kept the earlier closures with no note. It now says of what time they are.

**Cost.** That work, once for each tick at which a viewer rests, one more checkpoint of each region after a jump, and up to two cores while a large world plays. A status may wait a second longer for a load. It was not timed on a world of many entities.

**Tests.** `test_after_a_jump_a_replay_says_that_its_closures_are_from_before`, in Chromium, was seen to fail without that note.
`test_a_replay_of_a_large_world_has_the_closures_of_its_own_time`.
`test_a_replay_that_plays_shows_a_closure_that_lasts_to_the_next_checkpoint` and `test_a_replay_that_plays_shows_a_closure_that_no_checkpoint_has` were seen to fail without their fixes.
The first draft of the former failed once under load, which did not repeat. By reading, `record --until` can end before it has fetched the checkpoint that the test needs, so the test now waits for that.

**Second fix.** A status gives a region's closure only once its blocks are read up to the tick, and until then calls the region `unknown`. The guess from the next checkpoint, the limit of 16 regions and the limit of 1,800 ticks are gone.
[What a reader does not know](../what-a-reader-does-not-know.md) has the options. The three tests of large replays now fail on any answer that denies the closure.
