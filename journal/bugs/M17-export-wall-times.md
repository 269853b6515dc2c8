# M17. An export gave wrong wall times after a newly seated agency had signed a schedule

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** With the first world file, the export dated its ticks by an older schedule, and said nothing.

**Cause.** `recorded_schedule` ignored the recording's amendments, so the signer seemed to have no seat.

**Fix.** It learns the amendments as it reads. The recorder writes each before anything that was verified with it.

**Cost.** None.

**Tests.** `an_export_dates_ticks_by_a_schedule_that_a_newly_seated_agency_has_signed`.

**Attacked.** By reading only. Whoever hands over a recording can still leave out the newest schedule, and the documents say that the times are by the newest that is in it.
