# B714. After a jump in a replay, a card showed another time's entity

**State:** fixed

**Found by.** A tester of the map, in Chromium.

**How it showed.** Before an engine's spawn, its card had its future name, region and handoffs.

**Cause.** What had been found was dropped only when another entity was selected.

**Fix.** A jump drops it too. The card then has the gateway's word that there is no such entity at that tick.

**Cost.** The card is empty for a moment after each jump.

**Tests.** `test_a_replay_of_many_regions_shows_the_closures_and_the_card_of_its_own_time`.
