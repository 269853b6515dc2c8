# G202. A region that had run ahead postdated the commands for all others

**State:** fixed

**Found by.** An outside check of format 8, on real processes.

**How it showed.** After a missed pause, a command for a running region that was sent at tick 103 applied at 6,674.

**Cause.** A client dated every command by the newest tick that it had seen of any region, and the event list's player did likewise.

**Fix.** A command's life goes by the schedule, and its [one copy outstanding](../one-copy.md) by its own region's blocks.

**Cost.** None.

**Tests.** `a_region_that_is_far_ahead_does_not_postdate_the_commands_for_another`.
