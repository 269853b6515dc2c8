# G302. A command that had expired was never answered while its entity kept crossing

**State:** fixed, before any release had it

**Found by.** A sweep of the simulator.

**How it showed.** In seed 2000503100783 five commands were open 800 ticks after they had expired, and held up any later one for their entity. It crossed a border every two to four ticks.

**Cause.** An expired command is sent to any region, to get a certified `Expired`. That copy was pinned like any other, so the entity's next release ended it before it was answered.
The answers of ended copies were dropped, and another copy was sent.

**Fix.** Such an answer is told, if the command's own last tick has passed and no other copy can still take effect (`Errands::end_expired`).

**Tests.** `a_command_that_expires_while_its_entity_keeps_crossing_is_told_so_and_holds_up_no_other`, and the seed is among those that once failed.
