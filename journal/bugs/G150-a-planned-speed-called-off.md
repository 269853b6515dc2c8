# G150. A change of speed called off a later one, and no document said so

**State:** fixed

**Found by.** A second reader, from the code.

**How it showed.** With a speed of 5 planned for later, `baton clock speed 2` leaves the world at 2 for good.

**Cause.** A change of speed rewrites the schedule from its time up to the next pause.

**Fix.** [The clock](../../docs/clock.md#commands) says so. The rule stays, since it is the only way to call off a planned speed. No answer was wrong: a draft lists all that it plans.

**Cost.** None.

**Tests.** `a_change_of_speed_calls_off_another_that_is_planned_for_later` holds the code to the document.

**Attacked.** By reading, no promise of the frozen list is touched: the change that calls off the other needs the same signatures. On real processes, a speed that was planned for after the next pause outlived a change before it, as the document says.
