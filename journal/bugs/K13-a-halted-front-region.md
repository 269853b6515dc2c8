# K13. A world is called interrupted when its furthest region halts

**State:** not a bug

**Found by.** Reading, and listed among [the older faults](../older-faults.md).

**Why not.** It was written down before there were [sightings](../council.md#sightings). The servers of a region that commits behind a halted one now vouch for that, and the council counts it.

**Test.** `a_region_that_commits_far_behind_a_halted_one_keeps_the_world_from_being_interrupted`, in made-up time.
