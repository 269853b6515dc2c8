# M803. A leap moves a planned change of speed

**State:** open

**Found by.** A tester of the clock.

**How it showed.** After a group had missed a pause of 15 s, a planned speed began 15 s early, and was listed twice.

**Cause.** Levelling keeps a span at its tick, and a plan at its time.

**Fix.** None was built. It should lay the ticks out again by the plans, as a change of speed does.

**Test.** `a_planned_speed_keeps_its_time_when_a_running_clock_leaps` is expected to fail.
