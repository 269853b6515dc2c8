# B1003. A packet that waited for a stalled bridge is taken to be from now

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** In [B900](B900-a-missed-resume-left-tracks-behind.md)'s case, the sender repeated its packet while the bridge was stalled. The truck was 17 m on and not 77, for DIS and for TAK, until its next packet. The last release does that too.

**Cause.** A packet was dated when it was read, and not when it reached the machine.

**Fix.** The kernel stamps each datagram, which dates a PDU. For a stream it keeps only the time of the last segment that it has merged.
So the bridge notes its own stalls of over a second, and an event that it reads within 5 s of one is dated by its own time, and the error that its clock has shown, if that falls within the stall.
Such an event keeps its speed, though it is over 15 s old. Either packet is aged only once the servers have vouched for the schedule, since the clock may have been paused or resumed meanwhile.

**Cost.** A phone's clock is taken to be right until two events show that it is slow, as for a greeting ([B800](B800-a-slow-clock-looks-like-a-slow-link.md)).
So if a slow phone's first or second event comes in or just after a stall, its track can be ahead until the next. That is by no more than the clock is slow, nor than the stall and 6 s.
A thing's first event, if its clock is so wrong that its time falls outside the stall, is still taken to be from now.

**Checks.** Trucks at 10 m/s were heard from phones that were right, 3 and 10 s slow, and 20 s fast. After stalls of 9, 22 and 26 s, the last with a pause in it, all were within 2 m. Without the fix they were 40 to 150 m behind.
A new truck from the phone that was 3 s slow was 30 m ahead.

**Tests.** `test_a_track_goes_on_from_a_resume_that_the_bridge_has_missed` and `test_a_packet_that_waited_for_a_stalled_bridge_goes_on_from_the_resume`, which were seen to fail without the fix.
In made-up time, `a_packet_that_was_left_unread_is_dated_alike_whenever_the_bridge_learns_of_the_clock`, `an_event_is_expected_at_its_own_time_and_the_error_that_its_clock_has_shown`,
`an_event_keeps_its_speed_if_it_is_old_only_for_having_been_left_unread` and `a_stall_counts_until_its_backlog_is_read_even_if_another_comes_between`.

The first was expected to fail, and once passed by luck, which failed CI. It took the first truck that the world showed, and two races could make that the right one.
A bridge that wakes may report the older event before it reads the one that waited. And a signal takes effect after it is sent, so the bridge might read the event before it stopped.
The test now waits until the bridge has stopped, and for the second event's own altitude.

**Attacked.** Phones with known errors of up to 8 s either way were exact after a stall of 10 s. A new phone that was 8 s slow was 80 m ahead, which is the cost above.
A stall at speed 5, over a pause and a resume at speed 1, put a track 80 m ahead too: all the ticks were taken to have run at the last speed. Each now counts at its own. The test is `each_tick_has_run_for_as_long_as_its_own_speed_gave_it`.
