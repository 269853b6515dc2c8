# C1100. A change named a speed as called off that was then played, or dropped one unsaid

**State:** fixed

**Found by.** A tester of the core, with a fuzzer of planned changes.

**How it showed.** A resume was planned at the speed that the world had. An earlier `resume --speed 10` dropped it, and named nothing. And after an outage, or a pause before a slow resume's first tick, a resume's speed was named as called off, though the next plain resume played at it.

**Cause.** What is played follows the plans. But a resume's speed was read from the spans, and only where it differed from the span before.

**Fix.** Each named speed is read from its plan, and is called off if the new schedule lacks that plan. Spans count only where they have no plan, as in format 9. No schedule changes.

**Cost.** None.

**Test.** `a_resumes_speed_is_said_to_be_called_off_if_it_is_dropped_and_not_if_it_stays`, which was seen to fail without the fix. The tester's three cases and their controls pass on real processes.

**Attacked.** The first fix took a plan for kept if the new schedule had its speed at its time. So `speed 5` dropped a planned 5 unsaid, and a later change left the world at another speed.
The test is `a_planned_speed_is_said_to_be_called_off_though_the_world_takes_it_at_once`.
