# K10. A recording that lacks the newest schedule gives wrong wall times

**State:** open

**Found by.** A reader of the journal.

**How it showed.** Whoever hands over a recording can leave out the last changes of the clock. An export then dates the later ticks by the schedule before.

**Cause.** No block names the schedule under which it was played. So such a recording is, byte for byte, an honest one of a world in which the clock was not changed.

**To try.** Leaving `time` empty beyond the last tick that a recorded entry counts as reached would be true. It would also empty the last seconds of every honest recording, and change the exports of stored ones, so it was not done.
A header that names a schedule would need a voting rule, since a group's servers learn of a change at different times.

**Tests.** `a_recording_that_lacks_the_newest_schedule_gives_no_wrong_time`, which is expected to fail.

**Attacked.** This is no proof. A recorder could keep the council's newest entry, and wait for one more at a clean stop. An export could then mark only the times beyond that. It is not built.

**Built.** [R900](R900-parts-without-their-notes.md) puts the schedules among the blocks, so no file can be left out to that effect. It now takes a forger who rewrites parts, or a recording of format 9.
Against a forger, a stopping recorder would have to wait for the council's next entry, which is a sixth of `outage_s` away, or leave that much of each honest recording undated.
