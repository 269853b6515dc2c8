# B821. A stalled TAK bridge gave its things new entities

**State:** fixed

**Found by.** A tester of the bridges' fixes, on real processes.

**How it showed.** A crew reported every second, good for 8 s. After a stall of 14 s it had a new id.

**Cause.** The first unread event had gone stale, and ended the track at once. The live ones behind it began another.

**Fix.** An event that went stale on its way only sets when its track expires. After a stall, also in a pause, no event sets that sooner than the reprieve that silent things get.

**Cost.** A thing whose last event went stale in a stall stays for up to 12 s after it.

**Tests.** `events_that_went_stale_in_a_stall_leave_time_for_those_behind_them`, `a_newer_event_that_is_stale_removes_its_thing_unless_a_live_one_has_followed`.
