# M72. The simulator's judge missed schedules that came between two inspections

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seeds 3000070003003 and 3000000900029 a client was "told that a running world is paused". In seed 3000074002065 one was told that the clock had been set back, half a second after the healing.

**Cause.** The judge was wrong. It looked every 100 ms, and only at servers that were running. In the first seed the pause's honest holder had been killed. In the second all four servers took a pause, and a rival outranked it within 100 ms.
In the third a pause from the storm got its last receipts when they were sent again, and the client heard of it 48 ms after an inspection.

**Fix.** The judge notes the highest schedule after each honest server's turn. A refusal is false unless such a schedule has kept the clock standing in the last three seconds, the time that was allowed before.
A new schedule unsettles the clock at once, as it did whenever an inspection met it on its way.

**Cost.** None.

**Tests.** `a_pause_that_no_inspection_saw_excuses_a_refusal_only_if_it_has_just_stood`, `only_a_schedule_that_is_new_unsettles_the_clock`.
Later changes have altered the course of the seeds, so they no longer show it. With this judge the first passes on 3c8ded8, and the third on 50cdd4b. The second was diagnosed from its log.

**Attacked.** The new judge excused too much after a pause's holders had died, which is [M80](M80-a-dead-pause-excuses.md).
