# B1293. A kill in the first greeting after an upgrade brought deleted markers back

**State:** fixed

**Found by.** Trials of the bridges and the importer.

**How it showed.** By reading. They would have had the tag `unconfirmed`.

**Cause.** Only a bridge whose memory was empty read the deletions that format 10 had the world keep. The first saved event ended that, though the rest of the greeting was still to come.

**Fix.** They are read until the memory has an event that came five minutes or more after its link was made. So a bridge with a quiet server reads each region's checkpoint at every start, in an upgraded world.

**Tests.** None. It needs a bridge of format 10.
