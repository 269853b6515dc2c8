# B743. A replay of a large world shows the closures of its last checkpoints

**State:** open

**Found by.** A tester of the bridges' fixes.

**How it showed.** By reading: it is what remains of [B713](B713-a-replay-hid-a-closure.md) beyond 256 regions or 100,000 entities. The header says of what time they are.

**Cause.** Regions that are not loaded are described from their checkpoints.

**Fix.** None was tried. The manual's "In a large world, closures and counts are those of the last checkpoints" is gone, since it promised less.

**Cost.** None.

**Tests.** `test_a_replay_of_a_large_world_has_the_closures_of_its_own_time`, which is expected to fail.
