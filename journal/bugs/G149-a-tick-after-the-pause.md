# G149. A snapshot of a tick that would not come blamed sound regions

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** In a pause, a snapshot of one of the next 20 ticks waited 10 s and failed as `unavailable`: "timed out waiting for regions 0, 1, 2, 3". `baton snapshot --tick` said so of any later tick.

**Cause.** A gateway allowed a second's worth of ticks for another gateway's time being ahead, also while the clock stood still. The command made no check at all.

**Fix.** The gateway's margin is a second of wall time, by the schedule. The command waits for a tick only if that is due within its timeout.
Both first ask the regions how far they have got, since one may have run past the pause, and only then say that the tick is yet to come.

**Cost.** `baton snapshot --tick` no longer waits for a resume that nobody has yet agreed.

**Tests.** `test_in_a_pause_the_next_tick_is_yet_to_come_and_no_region_is_blamed`, `a_snapshot_of_a_tick_after_the_pause_blames_no_region`.

**Attacked.** The first cases pass on real processes, and so do ticks before the start. At 0.1x, 1x and 10x a second gateway gave a pause's last tick and refused the next.
Just after each resume, it and the command both gave the tick of a command that the first had acknowledged. The command waited for a tick that was 2 s away.
