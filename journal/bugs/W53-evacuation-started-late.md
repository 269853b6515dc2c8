# W53. The evacuation example failed when its disks took too long to make

**State:** fixed

**Found by.** `test_the_made_up_town_is_all_accounted_for_through_lies_and_a_split`, which failed in four runs that were side by side on one busy disk.

**How it showed.** `evacuate.py --drill` said "the warm-up is over already", and gave up on its first commands five minutes later. Making the disks had taken about 22 s.

**Cause.** The same as in [W30](W30-outsider-started-late.md). The world file names its start, and the disks can only be made afterwards. The example allowed three seconds for that, and went on even if they had passed.

**Fix.** If the disks are not ready in time, the world is made again with 10 s, then 30 s and then 90 s, before any server has run. The faults and their timing from the start are the same.

**Cost.** On a slow disk the example starts later.

**Tests.** `test_a_world_does_not_start_before_its_disks_are_made`. The test that had failed passes with the first disks held up for 22 s.

**Attacked.** A second reader agreed that the fault was the example's, and that the faults keep their timing.
