# G904. A call to stop waiting could hold up all of a client's commands for a region

**State:** fixed

**Found by.** The author of the fix of [G903](G903-unknown-while-every-region-kept-up.md), in its traces.

**How it showed.** After a wait had been called off, a client sent nothing for 90 ticks to the region in which it knew its entity to be. The cause is from reading.

**Cause.** A list counted as answered when its first command was, in or after the list's tick. A call to stop gets no answer if the wait has just ended.
So that list stayed in the window for 100 ticks, as if lost. After any `OutOfOrder`, a window with a lost list takes no other.

**Fix.** A list goes by its first copy. One with only such calls is done when the wait has ended, in whichever tick.

**Tests.** `a_call_to_stop_a_wait_that_has_just_ended_is_not_taken_for_lost` fails without the fix.
