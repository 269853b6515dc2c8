# G753. A retirement overtakes a spawn, if another gateway frees the key

**State:** open

**Found by.** A tester of the fixes to reports.

**How it showed.** A batch spawned keys that had entities, and then retired those. Its gateway was cut off from the homes, while another removed the keys. The spawns then made new entities.

**Cause.** The home says only that the key is free, so the client never learns that the retired entity had it.

**Not taken.** Holding retirements back has the cost given in [G734](G734-a-spawn-overtook-a-retirement.md). Reading the entity's key from its region's past takes a checkpoint, and was not tried.

**Tests.** `a_retirement_does_not_overtake_a_spawn_though_another_client_frees_the_key`, which is expected to fail.
