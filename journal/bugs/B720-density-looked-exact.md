# B720. The map's count for a density looked exact

**State:** fixed

**Found by.** A tester of the map, in Chromium.

**How it showed.** It went from 30,010 to 30,155 for 30,049 entities.

**Cause.** Regions are counted at different ticks.

**Fix.** It says "About", with two figures.

**Cost.** None.

**Tests.** `test_a_large_world_is_density_until_zoomed_in`.
