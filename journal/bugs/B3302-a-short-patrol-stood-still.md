# B3302. A short patrol that started on its second end stood still for good

**State:** fixed

**Found by.** A tester of the regions' rules.

**How it showed.** An aircraft at 250 m/s, whose ends were 10 m apart, never set off.

**Cause.** The first end was within one tick's travel, so it counted as passed. The entity then aimed at the place where it stood, and a still motion never wakes.

**Fix.** From format 12, a patrol that turns to the end on which it stands turns once more.

**Cost.** It needs the new format.

**Tests.** `a_short_patrol_that_starts_on_its_second_end_sets_off`.
