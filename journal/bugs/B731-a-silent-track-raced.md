# B731. A change of speed did not reach a track that was heard over 15 s ago

**State:** fixed

**Found by.** A tester of the clients and connectors.

**How it showed.** After the clock went from 0.1 to 1, a car of 5 m/s went at 50.

**Cause.** The bridge took a thing to stand after 15 s of wall time, but its entity goes on for 15 s of the exercise.

**Fix.** The bridge reports the stop itself.

**Cost.** One more report for each moving thing that falls silent.

**Tests.** `under_a_slow_clock_a_silent_thing_is_stopped_after_fifteen_seconds_of_wall_time`.
