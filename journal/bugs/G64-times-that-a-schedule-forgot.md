# G64. After 1,024 changes of the clock, early ticks were given a wrong time

**State:** fixed

**Found by.** Not recorded.

**How it showed.** A world was stepped 1,032 times, as a simulator that paces it so would do within an hour. The newest schedule then dated the first 13 ticks with the
start of its oldest span, up to nine minutes late. An export's `time`, the audit's `start_unix_ms` and `/v1/time?tick=` all went by it.

**Cause.** A schedule forgets its oldest spans, and answers for their ticks with the oldest that it has. Readers kept only the newest schedule.

**Fix.** The reader of a recording keeps the spans that each newer schedule drops. A tick that no recorded schedule has gets no time, and a gateway answers `out_of_range`
for one that its schedule has forgotten.

**Cost.** A few bytes of memory for each span that is dropped.

**Tests.** `ticks_that_the_newest_schedule_has_forgotten_are_dated_by_an_older_one_or_not_at_all`.

**Attacked.** By reading only: ticks in a gap between recorded schedules get no time, and the base of a newer schedule is dated by the older one.
