# G66. A time that was far too late was taken for a near one

**State:** fixed

**Found by.** Not recorded.

**How it showed.** `baton clock pause --at +18446744077309s` planned a pause in an hour, and exited with 0.

**Cause.** The time in microseconds was cut to 64 bits.

**Fix.** It is capped, and the schedule's own check then refuses it.

**Cost.** None.

**Tests.** `a_time_that_is_too_far_off_to_count_is_not_taken_for_a_near_one`.

**Attacked.** By reading only. Nothing was found.
