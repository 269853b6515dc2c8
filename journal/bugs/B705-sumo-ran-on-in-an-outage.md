# B705. After an outage, SUMO's traffic was wrong for a minute

**State:** fixed

**Found by.** A tester of the bridges.

**How it showed.** No report came for about `outage_s` after the resume. Cars stood up to 370 m from where SUMO has them. The loop in docs/reports.md ended with an error in an outage.

**Cause.** Ticks stay due in an outage, so SUMO stepped on. The clock then went back, and the bridge waited for its old tick.

**Fix.** The bridge follows the gateway's status, and holds SUMO within 5 s of the furthest tick that a region has reached. It keeps the steps from that tick on, and sends them again if the clock goes back. The manual's loop repeats a step until the world has it.

**Not chosen.** Loading the scenario again. A replay can take hours where the wait took a minute, and it overwrites SUMO's output files.

**Cost.** Two requests for the status a second, and up to 5 s of steps in memory. After a short outage SUMO catches up beside the world.

**Tests.** `test_after_an_outage_the_traffic_goes_on_from_the_tick_that_was_reached`, `test_the_manuals_loop_goes_on_from_the_tick_that_an_outage_stopped_at`. The first at first passed without the fix: the tests' long timeout made the old bridge stall, by B706, before it could run ahead.
