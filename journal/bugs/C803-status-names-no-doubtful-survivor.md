# C803. After lost disks, status does not name a doubtful survivor

**State:** open

**Found by.** A tester of lost disks, on real processes.

**How it showed.** Two disks were lost, one was trusted, and a survivor had rebooted. `trust-disk --moved` ends that halt, and `baton status` no longer said so. It came with the fix of K100.

**Cause.** The trusted seat now says `rejoining`, so `halted_by_doubt` counts too few voters.

**To try.** Count such a seat. No fix was built.

**Tests.** None yet.
