# G167. A step called off a planned resume, or the agreed start, and no document said so

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** After `pause`, `resume --at +25s` and `step 20`, the world was still paused when the planned time had passed. So was a world with an agreed start that had been stepped before it.

**Cause.** A step rewrites the schedule from its time on. The documents said that of a planned pause only, though they advise a step in a pause so that a new disk can rejoin.

**Fix.** [The clock](../../docs/clock.md#commands) and the command's help say so, and so does each place that gives that advice. The rule stays, as in [G150](G150-a-planned-speed-called-off.md): a step ends in a pause, and takes the same signatures as the plan that it calls off.
No answer was wrong, since a draft lists all that it plans.

**Cost.** None.

**Tests.** `a_step_calls_off_a_planned_resume` holds the code to the document.

**Attacked.** A second reader agreed that the document was what was wrong, since no promise says that a plan outlives a step.
