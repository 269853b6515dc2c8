# B1290. A restart lost the markers that a TAK server does not repeat

**State:** fixed

**Found by.** Trials of the bridges and the importer.

**How it showed.** With a server that sends no greeting, a restarted bridge left its markers without the tag `unconfirmed`, and was to remove them after five minutes. One that had come in a pause never got an entity. The memory had them all.

**Cause.** The memory was consulted only when an event came. An adopted entity had no doubt raised, and was not known to have an entity.

**Fix.** Adopted entities are tagged. What the memory has stays until it is stale, as it does when only the link is lost, and gets an entity if it has none.

**Tests.** `test_markers_outlast_a_restart_as_unconfirmed_though_the_server_repeats_nothing` and `a_remembered_marker_stays_unconfirmed_until_it_is_stale_though_no_server_repeats_it`.
