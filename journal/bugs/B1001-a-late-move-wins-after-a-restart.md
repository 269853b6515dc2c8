# B1001. After a restart, a TAK marker takes a move that came late

**State:** fixed

**Found by.** A reader of the bridges, as a lead.

**How it showed.** A fire got two events, of which the second was stamped 1 s earlier, and was `late`. The bridge was restarted, and the fire took the second. It stays so until its next event.

**Cause.** taky greets a new link with the last event that came, and not with the newest. So it shows a phone that connects then the same place. The world does not keep an event's time.

**Tried, and withdrawn.** The world remembered each late move by a tombstone under a second key, and a new bridge asked for one before it first moved a marker. With [B732](B732-a-deleted-marker-after-a-restart.md)'s own key, a marker whose entity was never made would have been lost.
It mended 1,800 late moves among 3,000 fires, through five restarts. But a tester of the fix found three things worse, each in two runs:

- Under `--records-max 300`, a source with a slow clock used up the records with its late moves, and none of ten new fires was shown.
- 105,000 late moves filled the bridge's tombstones, so a deleted marker came back at the next restart.
- After a restart, the questions for 200 fires in one region used up its records, and as few as 6 fires moved within 20 s.

One tombstone for each marker would cure the first two, but not the third. So it risks a lost or unmoved fire, to mend a place that is under 5 s older, and that [may be the right one](B800-a-slow-clock-looks-like-a-slow-link.md).

**Fix.** A repeat is no new event, also for the next bridge, which shows the event in force from [the bridge's memory](../tak-memory.md). So a restart changes nothing.
A marker's late move now counts when it comes, and is tagged ([B800](B800-a-slow-clock-looks-like-a-slow-link.md)). A machine's late report stays late.

**Tests.** `test_a_restart_changes_nothing_for_events_that_came_out_of_order` and `whichever_event_a_server_repeats_the_next_bridge_has_the_one_in_force_until_that_is_stale`.
