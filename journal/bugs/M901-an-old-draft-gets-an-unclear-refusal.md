# M901. A draft for the clock of format 8 got an unclear refusal

**State:** fixed

**Found by.** Nobody wrote that down.

**How it showed.** After an upgrade, `baton clock sign` said that a file from before it was not a change of the clock.

**Cause.** Format 8 signed whole schedules, and the command reads only motions.

**Fix.** It recognises such a file, and says to draft the change again.

**Cost.** None.

**Test.** `test_a_draft_for_the_clock_of_format_8_is_refused_by_name` failed without the fix.
