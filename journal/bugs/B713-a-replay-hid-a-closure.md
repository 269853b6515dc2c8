# B713. A zoomed-out replay showed a closed region as open

**State:** fixed

**Found by.** A tester of the map, in Chromium.

**How it showed.** In 72 regions, one that was closed from 0:20 to 0:40 was open at 0:30. The header counted 306 entities of 300.

**Cause.** Beyond 16 regions the gateway goes by checkpoints, which may be a minute old, and the map ignored their ticks.

**Fix.** Up to 256 regions with 100,000 entities are loaded, and are exact once that is done. Until then, and in a larger world, the header says of what time the closures are, and marks the count as rough.

**Not chosen.** Reading every region's blocks for closures alone. Unpacking them is the cost that checkpoints spare a large world.

**Cost.** Such a replay loads every region, and a status may wait a second for that.

**Tests.** `test_a_replay_of_many_regions_shows_the_closures_and_the_card_of_its_own_time`.
