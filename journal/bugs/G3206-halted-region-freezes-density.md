# G3206. A halted region freezes the whole density

**State:** fixed

**Found by.** A tester of reads.

**How it showed.** With a watch open, 130 s into a pause at tick 254, the grid was of tick 9. It lacked a sound region's fires, and nothing was `loading`.

**Cause.** The mirror's picture went back to the halted region's tick, however old, and the source that lacked least was preferred. In a pause, certified squares from before a halt won in the same way.

**Fix.** No picture goes back. In a pause the squares give way once the census has counted all that it can.

**Cost.** While one mirrored region is late, a density comes from the census, or has that region as `loading`.

**Tests.** `test_a_halted_region_in_the_mirror_does_not_keep_the_density_from_a_pause`. The case of the squares was found by reading, and has no test.
