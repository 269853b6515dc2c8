# W30. The outside check failed when its disks took too long to make

**State:** fixed

**Found by.** A run of the outsider that failed.

**How it showed.** One run of the outsider ended with "the warm-up is over already", before anything was judged. Its setup had taken 13.5 s on a busy disk.

**Cause.** The world file names its start, and the disks can only be made afterwards. Six seconds were allowed for that, and the check went on even if they had passed.

**Fix.** If the disks are not ready in time, the world is made again with 20 s, and then 60 s, before any server has run. The faults, their timing from the start and the seed are the same.

**Cost.** None.

**Tests.** `a_world_whose_disks_are_not_ready_in_time_is_made_again_and_never_played_late`.
