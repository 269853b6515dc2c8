# G709. A change of quotas stopped or starved an agency's commands

**State:** fixed

**Found by.** A tester of agencies that change, from failing seeds of the simulator.

**How it showed.** `commands_max` was raised from 2 to 1,000 while a region waited for a newcomer. All of 60 spawns there ended as `unknown`. And after quotas were lowered, a running gateway had applied 55 to 80 of 120 commands in 90 s, where one that had rested took 22 to 35 s for all.

**Cause.** Lists were filled by the newest edition, and a region drops one that is too long for the edition that it has adopted. A window was sized once, and cannot shrink below a sixteenth of that.

**Fix.** Before each send the window is fitted to the least quotas from the edition of the region's last block to the newest. It starts afresh if that changes its first size.

**Tests.** `a_raised_quota_is_not_used_in_a_region_that_has_yet_to_adopt_it` and `a_client_that_runs_through_a_lowering_of_its_quotas_sends_no_longer_lists_than_a_new_one`.
