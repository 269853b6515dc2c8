# R1204. `record --until` exited with 0 though ticks were missing

**State:** fixed

**Found by.** Trials of [named recorders](../named-recorders.md), on real processes and by reading the code.

**How it showed.** It did so for a recording of format 10 that began at tick 1,877, for one that was later given more regions, and for one whose parts on both sides of a gap had all been archived.

**Cause.** The first was taken to begin at tick 0. The second kept the beginning of its first regions. In the third, gaps were counted only beside blocks.

**Fix.** The beginning is read from the folder in the first two cases, and the marks are counted in the third. So a recording of format 10 whose first parts are in an archive needs `--from`.

**Tests.** `a_file_of_format_10_gives_its_ticks`, `a_region_that_is_added_to_a_recording_late_does_not_count_as_whole` and `a_marked_gap_is_not_forgotten_when_all_the_regions_blocks_have_gone_to_an_archive`.
