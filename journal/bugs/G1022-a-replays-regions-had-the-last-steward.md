# G1022. A replay's `regions.geojson` named a steward before its time, and had no closures

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** At a tick before an amendment it gave the later steward. It lacked `closed`, which the manual of replays promises.

**Cause.** It took the steward and the group from the world's last edition, as in [B902](B902-a-replays-remarks-named-no-heir.md).

**Fix.** It takes them from the editions that each region's block of that tick names. It has `closed`, in a live world too.

**Cost.** A replay of an amended world reads a block of each region for each such request.

**Tests.** `test_a_replays_regions_have_the_steward_and_the_closures_of_their_time`, which was seen to fail without the fix.
