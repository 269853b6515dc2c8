# G3822. Before the start, a wide watch is empty, and all its regions are stale

**State:** open

**Found by.** A tester of the fixes.

**How it showed.** In a world of 552 sound regions whose clock had not started, a watch of aircraft had none, and named every region as stale. A snapshot had all 20.

**Cause.** Regions prove no lists before their first block, and a wide watch reads at most 64 such regions whole (`UNPROVEN_REGIONS_MAX`).

**Fix.** None was tried. Regions could prove their lists at the first tick, or the watch could read each of them once.

**Tests.** `test_a_wide_watch_has_the_entities_before_the_start`, which is expected to fail.
