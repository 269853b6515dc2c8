# B3311. After the upgrade, a sound world with moving loads failed `baton check` as forged

**State:** fixed

**Found by.** A tester of the fixes. It was never released.

**How it showed.** Of a world of format 11 with 20 engines that had goals, `baton check` said that its entities were not those of the signed loads. So it did of each branch.

**Cause.** [B3301](B3301-a-route-overshot-into-a-closed-region.md)'s fix rounded a loaded entity's first leg in every format, on the belief that a genesis is only made once. But the check makes it again from the loads. No stored world had a moving load.

**Fix.** A first leg goes by the format in which its world was made. The only other caller that makes a genesis is `baton init`, whose people wander, and it does so once.

**Cost.** None.

**Tests.** `test_a_world_whose_loads_move_is_still_the_one_that_they_make`, on a folder that format 11 made.
