# B3643. Regions' tags swallow drags, pinches and the wheel

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** On a tablet they cover half of the first view of 80 regions, and a pinch on them zooms the whole page.

**Cause.** Not traced. The tags are buttons above the map.

**Proposed fix.** Pass every gesture but a tap on to the map.

**Tests.** `test_the_wheel_zooms_over_a_regions_tag` is expected to fail. No test shows drags or pinches.
