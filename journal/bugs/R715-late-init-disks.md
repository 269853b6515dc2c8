# R715. Servers that were started before `init-disks` could not be mended by it

**State:** fixed

**Found by.** A tester of the core.

**How it showed.** Two servers of a group were started with no disks, in a world of eight agencies. `init-disks` then refused, and their regions never started.

**Cause.** The council had let them rejoin, so their disks were no longer empty.

**Fix.** `init-disks` also takes a disk that has rejoined the council by a nonce and has no doubt, votes in no region, and whose newest entry of the clock has never leased a tick. That entry is no older than the disk, so no earlier disk can have voted in a region. The council's votes stay, and the counter still judges the disk.

A tester found that this left out servers with no seat on the council. A disk that votes nowhere and knows of no tick is now taken as an empty folder is: its log begins again, so its counter can still expose it.

**Rejected.** Taking any disk with no block. A replaced disk looks the same.

**Tests.** `a_disk_that_has_only_rejoined_the_council_is_initialised_unless_a_tick_has_been_leased`.
In the model, `a_disk_that_is_initialised_late_has_forgotten_no_vote` finds a forgotten vote if either condition is dropped.
