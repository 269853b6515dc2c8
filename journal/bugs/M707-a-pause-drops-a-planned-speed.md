# M707. A pause drops a planned change of speed, and nothing says so

**State:** fixed

**Found by.** A tester of amendments and the clock.

**How it showed.** At 5x, `speed 1 --at +12s` was confirmed. A pause and a resume came before that time, and the world stayed at 5x. `baton clock` had never shown the plan.

**Cause.** A pause is a schedule that ends, so it drops every later span. The documents listed other plans that a change calls off, but not this one.

**Fix.** A schedule keeps what the agencies asked for beside its spans, until it has been played (`schedule/plans.rs`). The speed at any time is the last one that was named for that time or before.
That also mends [M711](M711-a-planned-resume-undoes-a-speed.md), and a speed that fell in an outage before a pause. `baton clock` shows each planned speed, and a change names those that it calls off.

**Cost.** Up to twelve bytes for a plan. A schedule with none is encoded as before, so stored entries keep their hashes. What was planned in format 9 has no plan: a pause still calls it off, and says so.

**Tests.** `a_planned_speed_outlasts_a_pause_and_a_resume_before_its_time`, which was expected to fail, `a_speed_that_falls_in_a_pause_holds_from_the_resume_unless_that_names_another`,
`a_speed_that_fell_in_an_outage_outlasts_a_pause`, and `a_planned_speed_is_shown_and_a_change_that_calls_it_off_says_so`.

**Attacked.** A tester of the clock found that a leap in a pause dropped a plan, that a plan for the very time of a change was not called off, and that a paused world showed its old speed after a planned one had come.
Those are fixed: `a_speed_that_fell_in_a_pause_is_shown_and_outlasts_a_leap`, `a_change_calls_off_a_plan_for_the_very_same_time`. [M803](M803-a-leap-moves-a-planned-speed.md) is open.
