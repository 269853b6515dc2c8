# G3210. A wide watch never gets a region with over 1 MiB of lists

**State:** fixed

**Found by.** A tester of reads, and a tester of the limits.

**How it showed.** Twelve agencies each had about 500 labelled units in one sound region. It stayed stale, with none of its entities. With 600 each the lists were crowded, and the watch was whole in a second.

**Cause.** A server left out any excerpt that did not fit in an answer of 1 MiB, even if it was the only one.

**Fix.** An answer's first excerpt may be as large as a region's lists can be. To read such a region whole was not chosen, since it looks like one that is late on a full link.

**Cost.** An answer may have 256 KiB more for each agency, up to 12 MiB. So a region can still be left out if the lists of over 44 agencies are full in it.

**Tests.** `test_a_wide_watch_shows_a_region_whose_lists_do_not_fit_in_a_usual_answer`, which failed without the fix.
