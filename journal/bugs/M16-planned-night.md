# M16. A change of speed called off a planned night

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A pause and its resume were planned. After a change of speed the pause was gone, without a word.

**Cause.** `Schedule::changed` knew only of a pause that ends the schedule.

**Fix.** The later spans are kept. A speed so slow that the pause would begin after its end is refused with that reason. A resume in a running world calls off such a night, as it does any planned pause.

**Cost.** None.

**Tests.** `a_change_of_speed_keeps_a_planned_pause_whose_end_is_planned_too`, `a_planned_night_is_called_off_by_a_resume_and_never_overrun_by_a_slow_day`.

**Attacked.** By reading only. Nothing was found.
