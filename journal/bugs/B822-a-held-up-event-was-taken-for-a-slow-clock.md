# B822. One held-up event was taken for a slow clock

**State:** fixed

**Found by.** A tester of the bridges' fixes, on real processes.

**How it showed.** All clocks were right, and one event took 9 s. After a new link, the truck was 141 m behind.

**Cause.** The fix of B745 took each event's delay for its clock's error, so a greeting that was 7 s old counted as from now.

**Fix.** A clock is right until two events in a row come as far apart as they are stamped, and are both behind. Any event with less delay lowers the error at once.

**Cost.** One event no longer shows a slow clock, which is part of B800. Learning no clock at all is simpler, but would throw a slow phone's track ahead at each new link.

**Tests.** `events_that_were_held_up_are_not_taken_for_a_slow_clock`.
