# M711. A planned resume undoes a later change of speed

**State:** fixed

**Found by.** A tester of the core.

**How it showed.** At 10x, a pause and a resume with no `--speed` were planned. `speed 2` then held until the pause, and the world resumed at 10x.

**Cause.** A resume gets its speed when it is decided, and a span does not record whether that was asked for.

**Fix.** That of [M707](M707-a-pause-drops-a-planned-speed.md). A change of speed lays out again each later resume or step that named none.

**Cost.** A resume that was planned in format 9 counts as one that named its speed. A slower speed is refused if a later day would then overrun its night.

**Test.** `a_planned_resume_that_names_no_speed_goes_on_at_the_speed_of_the_evening`, which was expected to fail.
