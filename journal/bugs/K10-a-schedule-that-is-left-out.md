# K10. A recording that lacks the newest schedule gives wrong wall times

**State:** fixed

**Found by.** A reader of the journal.

**How it showed.** Whoever hands over a recording can leave out the last changes of the clock. An export then dates the later ticks by the schedule before.

**Cause.** No block names the schedule under which it was played. So such a recording is, byte for byte, an honest one of a world in which the clock was not changed.

**To try.** Leaving `time` empty beyond the last tick that a recorded entry counts as reached would be true. It would also empty the last seconds of every honest recording, and change the exports of stored ones, so it was not done.
A header that names a schedule would need a voting rule, since a group's servers learn of a change at different times.

**Tests.** `a_recording_that_lacks_the_newest_schedule_gives_no_wrong_time`, which is expected to fail.

**Attacked.** This is no proof. A recorder could keep the council's newest entry, and wait for one more at a clean stop. An export could then mark only the times beyond that. It is not built.

**Built.** [R900](R900-parts-without-their-notes.md) puts the schedules among the blocks, so no file can be left out to that effect. It now takes a forger who rewrites parts, or a recording of format 9.
Against a forger, a stopping recorder would have to wait for the council's next entry, which is a sixth of `outage_s` away, or leave that much of each honest recording undated.

**Lost notes.** Each run of a recorder begins a part of notes. So a crew's part that goes on from another within one hour shows that there was such a part, and without it the later ticks get no times.
An amendment that the auditor lacks is now something that cannot be checked, and no breach, unless the chain never adopted it. Both were run on a recording that the release of format 9 made.

**Proven times.** An entry of the council settles the time of each tick that was both due and reached when it was made. A recorder keeps the newest once a minute and at a stop, and readers say after which tick the times are not proven.
That costs one entry a minute in the notes and in each crew's part.

**What is left.** The later times are still given. A forger's recording, and one of format 9 that has lost the notes of a later hour of one run, are byte for byte honest ones in which the clock was not changed.
To leave those times out would take them from every honest recording of format 9, back to its last change.

**Tests of these.** `a_run_of_format_9_that_has_lost_its_notes_is_not_dated_by_those_of_the_run_before`, `an_auditor_who_lacks_an_amendment_says_so_and_finds_no_breach` and
`times_count_as_proven_only_as_far_as_an_entry_was_made_after_them`. Each was seen to fail without its fix.

**Fixed in format 11.** An export gives `time` only for proven ticks, and `estimated_time` for the rest. The audit's `end_unix_ms` is likewise empty unless it is proven. A stopping recorder asks the council for an entry, which it gets within a second, so an honest recording is proven to its end.
A replay still shows estimates, and says from which tick. Ticks from before a world took up format 11 keep their `time`, since stored recordings must export as they did. That is a limit: no forger can pass a later tick off as one of those, because its block names its edition.
`a_recording_that_lacks_the_newest_schedule_gives_no_wrong_time` is now a plain test. It and one other test of the audit's times read the true time from `estimated_end_unix_ms`, since their entries prove none.
`test_python_starts_speeds_pauses_steps_and_resumes_and_both_times_are_right` exports a recording that still grows. It checks every tick's time as before, from whichever column has it, and that only proven ticks have `time`.

**At the end of a day.** The manual has operators pause and then switch everything off, so the stopping recorder found no council, and the last 98 of 260 ticks had no `time`. A recorder now asks for that entry as soon as the world stands still.
The stored worlds' test demands it of a recorder that is still running. If a running world's servers and recorder stop together, the last ticks still have only `estimated_time`.
