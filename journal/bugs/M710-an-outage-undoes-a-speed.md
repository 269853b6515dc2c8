# M710. An outage undoes a change of speed

**State:** fixed

**Found by.** A tester of the core.

**How it showed.** `speed 0.2` was shown as in force, and every server was killed before the first tick at that speed. After the outage, `resume` ran the world at 10x.

**Cause.** The schedule was first cut at the tick that was reached, and the speed was taken from what was left.

**Fix.** A resume or step takes the speed that the whole schedule has at that time. A pause cannot hold it, since a schedule has no span without a tick. So a pause names it as [called off](M707-a-pause-drops-a-planned-speed.md).

**Cost.** None.

**Test.** `a_speed_at_which_no_tick_was_played_before_an_outage_holds_after_it`.
