# B718. The map called regions live that the gateway had not loaded

**State:** fixed

**Found by.** A tester of the map, in Chromium.

**How it showed.** "All regions live" stood over an empty map, for 2 s with any new gateway, and for good with one that was short of memory.

**Cause.** Only the footer read a view's list of loading regions.

**Fix.** Such a region is hatched as not loaded, and the header counts it.

**Cost.** None.

**Tests.** `test_a_region_that_is_not_loaded_is_not_called_live`.
