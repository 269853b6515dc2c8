# M803. A leap moves a planned change of speed

**State:** fixed

**Found by.** A tester of the clock.

**How it showed.** After a group had missed a pause of 15 s, a planned speed began 15 s early, and was listed twice.

**Cause.** Levelling keeps a span at its tick, and a plan at its time.

**Fix.** A span that a plan begins in a running world now begins at the tick after the plan's time. The span before it goes on until then, or until a planned pause.
A schedule without plans is levelled as before, since a stored founding is checked by doing so.

**Cost.** None.

**Tests.** `a_planned_speed_keeps_its_time_when_a_running_clock_leaps` failed without the fix. `a_leap_keeps_the_past_each_pause_at_its_tick_and_each_speed_at_its_time` tries random plans.
It found that the first fix missed a resume at the very time of its pause.
