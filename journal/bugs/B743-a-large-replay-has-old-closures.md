# B743. A replay of a large world shows the closures of its last checkpoints

**State:** fixed for a replay that stands, and open while it plays

**Found by.** A tester of the bridges' fixes.

**How it showed.** By reading: it is what remains of [B713](B713-a-replay-hid-a-closure.md) beyond 256 regions or 100,000 entities. The header says of what time they are.

**Cause.** Regions that are not loaded are described from their checkpoints.

**Fix.** When a tick is asked for again after a second, each region is played on to it from its checkpoint, eight at a time, and only its count is kept. The manual's "In a large world, closures and counts are those of the last checkpoints" is gone, since it promised less.

**What is left.** A first request, and so a replay that plays, still has the checkpoints, and says so. No header tells of a closure, so it would have to unpack every region's blocks at up to 30 times their pace. Over 32 resting viewers at different ticks may push out each other's counts.

**Cost.** That work, once for each tick at which a viewer rests. It was not timed on a world of many entities.

**Tests.** `test_a_replay_of_a_large_world_has_the_closures_of_its_own_time`, whose case without a rest is expected to fail.
