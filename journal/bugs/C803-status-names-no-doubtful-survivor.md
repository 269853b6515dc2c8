# C803. After lost disks, status does not name a doubtful survivor

**State:** fixed

**Found by.** A tester of lost disks, on real processes.

**How it showed.** Two disks were lost, one was trusted, and a survivor had rebooted. `trust-disk --moved` ends that halt, and `baton status` no longer said so. It came with the fix of K100.

**Cause.** The trusted seat now says `rejoining`, so `halted_by_doubt` counts too few voters.

**Fix.** Seats that are rejoining count towards the quorum that would be there, in a region and in the council. Status cannot tell which of them are trusted, and need not: that survivor must be vouched for in any case.

**Test.** `a_doubtful_survivor_of_lost_disks_is_named_in_a_region_and_in_the_council` was seen to fail without the fix.
