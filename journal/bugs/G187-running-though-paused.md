# G187. A paused world was said to be running when its planned resume was put off

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** In a pause with a resume planned, `baton clock resume --at` a later time was refused because "the world is running".

**Cause.** A change is judged by the phase at its own time, and the message spoke of now (`protocol/src/schedule/error.rs`).

**Fix.** The refusal is right, and now says "or will be by then". [The clock](../../docs/clock.md#commands) says how to put a resume off.

**Cost.** None.

**Tests.** `a_planned_resume_is_put_off_by_a_pause_and_another_resume`.

**Attacked.** The documented way to put a resume off works on real processes.
