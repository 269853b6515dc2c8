# G3213. A poller of shapes keeps another version's geometry

**State:** fixed

**Found by.** A tester of the clients and connectors.

**How it showed.** A front was drawn twice, and the gateway came back on a branch from between the two. Polls with `known` gave the older shape with a null geometry, so the poller kept the newer line. A gateway that was behind did the same.

**Cause.** `known` was a plain tick, which supposed that the list was of the same world and no older than the caller's.

**Fix.** A version has 17 bits of the world's id above its tick. It counts only in that world, and only for homes that are heard as far.

**Cost.** `version` and `known` have 64 bits. One pair of worlds in 131,072 has the same mark. A plain tick is still trusted, for the map and `baton-sumo`, which check each shape's tick themselves.

**Tests.** `a_version_counts_only_for_a_list_of_its_world_that_is_no_older`.
