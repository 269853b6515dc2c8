# B743. A replay of a large world shows the closures of its last checkpoints

**State:** fixed for a replay that stands, and in part while it plays

**Found by.** A tester of the bridges' fixes.

**How it showed.** By reading: it is what remains of [B713](B713-a-replay-hid-a-closure.md) beyond 256 regions or 100,000 entities. The header says of what time they are.

**Cause.** Regions that are not loaded are described from their checkpoints.

**Fix.** When a tick is asked for again after a second, each region is played on to it from its checkpoint, eight at a time, and only its count is kept. The manual's "In a large world, closures and counts are those of the last checkpoints" is gone, since it promised less.
While it plays, each region's next checkpoint is counted too. Up to 16 regions whose closures differ there are loaded, and so are exact.
**What is left.** A replay that plays misses a closure that begins and ends between two checkpoints, or whose next checkpoint is not in the recording. A recorder leaves out those that are larger than the blocks before them. So does the first request after a jump. The map's header says of what time they are.
No block's header tells of a closure, so the gateway would have to unpack every region's blocks at up to 30 times their pace. Over 32 resting viewers at different ticks may push out each other's counts.

**Cost.** That work, once for each tick at which a viewer rests, and one more checkpoint of each region after a jump. A status may wait a second longer for a load. It was not timed on a world of many entities.

**Tests.** `test_a_replay_of_a_large_world_has_the_closures_of_its_own_time`, whose case without a rest is expected to fail.
`test_a_replay_that_plays_shows_a_closure_that_lasts_to_the_next_checkpoint` was seen to fail without its fix.
Its first draft failed once under load, which did not repeat. By reading, `record --until` can end before it has fetched the checkpoint that the test needs, so the test now waits for that.
