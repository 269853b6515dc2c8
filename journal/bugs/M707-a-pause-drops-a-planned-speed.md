# M707. A pause drops a planned change of speed, and nothing says so

**State:** open

**Found by.** A tester of amendments and the clock.

**How it showed.** At 5x, `speed 1 --at +12s` was confirmed. A pause and a resume came before that time, and the world stayed at 5x. `baton clock` had never shown the plan.

**Cause.** A pause is a schedule that ends, so it drops every later span. The documents listed other plans that a change calls off, but not this one.

**Fix.** Only of the silence. `baton clock` and `baton status` show each planned speed. Every change names those that it calls off: on the command line, in a file before it is signed, at the gateway and in Python.

The plan is still called off. To keep it, an entry would have to hold plans beside its schedule, which is a new format.

**Cost.** None.

**Tests.** `a_planned_speed_is_shown_and_a_change_that_calls_it_off_says_so`, and for the gateway `a_countersigned_pause_names_no_sound_region_and_names_the_speed_that_it_calls_off`.
`a_planned_speed_outlasts_a_pause_and_a_resume_before_its_time` is expected to fail.
