# R93. A block that was built by a faster rival schedule was taken for censorship

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 10084017192 an honest leader was deposed in a calm region, just after two rival schedules had ended a pause.

**Cause.** The leader heard of the faster one first, and proposed two blocks at once. A mate saw that the first left out a request to rejoin, forwarded that, and got the leader's echo.
So that a censor gains nothing by announcing blocks early, a block counts as having come no sooner than its proposal time. By the slower schedule, which won, that was after the echo, so the mate refused the second block
for leaving out what had come after it was built. A liar withheld its vote, and the round failed. [L13](L13-rival-schedule.md) had excused such a block's lateness only.

**Fix.** A block that came before the newest schedule had spread counts as having come when it did, or when the height before it began if that is later (`Consensus::review`).

**Cost.** A censor that announces its blocks early can leave an input out for one or two more of them at a change of the clock. No format changes.

**Tests.** `a_block_that_was_built_by_a_faster_rival_schedule_is_not_blamed_for_what_came_after_it`, `a_censor_is_refused_though_the_clock_is_changed_at_every_block`, and the seed.

**Attacked.** A censor that announces six blocks at once is refused even if the clock changes at each (`a_censor_that_announces_its_blocks_early_is_refused_though_the_clock_keeps_changing`).
