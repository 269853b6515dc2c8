# G744. A gateway that had missed a pause dated a report ahead

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** A gateway stalled through a pause of 1.5 s. A report that had waited in its socket was dated 26 ticks ahead, and superseded a later report and a later removal.

**Cause.** Once the time had been confirmed, the client told it at once, by whichever schedule it had last heard.

**Fix.** Rows with no tick are dated only once more than f servers of a group have answered a question from at most a second before the call. Servers tell of changes before they answer.
Any other question about the time waits up to half a second for the same.

**Cost.** A client that is often asked the time asks its servers every second, and not every two. Rows with no tick are refused as `unavailable` if no group can be heard.

**Tests.** `the_time_that_dates_a_report_goes_by_no_schedule_that_may_be_out_of_date`.
