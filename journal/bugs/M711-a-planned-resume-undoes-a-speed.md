# M711. A planned resume undoes a later change of speed

**State:** open

**Found by.** A tester of the core.

**How it showed.** At 10x, a pause and a resume with no `--speed` were planned. `speed 2` then held until the pause, and the world resumed at 10x.

**Cause.** A resume gets its speed when it is decided, and a span does not record whether that was asked for.

**Fix.** None yet. It needs that flag in each span, which is a new format. Without it, the only rule is to change every resume that has the evening's speed, and that would undo a `resume --speed 1` which was confirmed at 1x.
It is no longer silent: `baton clock speed 2` and `baton clock` say that the speed changes to 10x, and when.

**Test.** `a_planned_resume_that_names_no_speed_goes_on_at_the_speed_of_the_evening` is expected to fail.
