# G2080. Many map pages starved the mirror, and nearly every view was stale

**State:** fixed

**Found by.** The rehearsal at full size.

**How it showed.** With 500 pages on 8 cores, a view took 6 s, and 97% of them named a stale region.

**Cause.** The threads that drew views had as much of the cores as those that read blocks, which fell behind. A page that waited lost its changes, and then needed a whole view.

**Fix.** Drawing gives way, and a waiting page has a bookmark. [The entry](../many-pages.md#what-the-profile-showed) has the rest, and what an overloaded gateway still does.

**Tests.** `a_page_that_waits_its_turn_keeps_its_changes_but_not_for_ever` and `only_a_nice_runtimes_own_threads_give_way`.
