# B825. Five resting viewers of a large replay were never counted exactly

**State:** fixed

**Found by.** A tester of the bridges' fixes, on real processes.

**How it showed.** Each asked for its own tick of 272 regions every second, and kept getting the checkpoints.

**Cause.** Only four ticks were remembered, and four counts of each region, so the viewers pushed each other out.

**Fix.** Whatever was wanted in the last 20 s is kept too, up to 4,096 ticks, and 64 counts of each region. More viewers than that serves are part of B743.

**Cost.** Six bytes for each entity and count: at worst 384 MB for a million entities, in place of 24 MB.

**Tests.** `test_a_replay_of_a_large_world_has_the_closures_of_its_own_time`.
