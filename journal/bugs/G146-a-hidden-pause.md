# G146. A planned pause was hidden once its resume was planned, and a planned catch-up was never shown

**State:** fixed

**Found by.** A tester of the core, on real processes.

**How it showed.** After `baton clock pause --at +6s` and `baton clock resume --at +14s`, neither `baton clock` nor a gateway showed a pause, just as if it had been called off. The world paused all the same.
And an interrupted world did not say that it had [a catch-up planned](M135-a-catch-up-for-later.md).

**Cause.** Both looked only at the schedule's end, and not at the gaps between its spans. They took the time at which a clock will run from its phase, and an interruption has none.

**Fix.** They show `Schedule::next_pause` and `ClockState::runs_from_us`.

**Cost.** None. Before a planned night, `last_tick` of `baton clock --json` is the evening's, where it was null.

**Tests.** `the_next_pause_is_the_first_to_come_whatever_is_planned_after_it`, `test_a_planned_pause_is_still_shown_once_its_resume_is_planned`, `test_an_interrupted_world_says_when_it_will_catch_up`.

**Attacked.** On real processes the first case passes. With two pauses, a resume, a step and changes of speed all planned at once, and every server killed and restarted, `baton clock` and a gateway each named the next pause, and the world stopped there. A planned speed was never taken for a pause. A planned catch-up was not tried.
