# R1020. Recordings of format 9 lost their wall times when read together

**State:** fixed

**Found by.** A tester of recordings.

**How it showed.** Two whole recordings that passed an hour of the exercise were exported with `--with`. The later ticks had no times, and the export said that a part of notes was missing.

**Cause.** The fix for [K10](K10-a-schedule-that-is-left-out.md) takes a part that goes on from another within one hour for a new run's. It looked for that other among the parts that are read, which may be another recorder's. Two recorders begin an hour at different blocks.

**Fix.** A part goes on from those that end exactly where it begins, read or not. If one of them is of an earlier hour, it shows no new run.

**Test.** `recordings_of_format_9_that_begin_an_hour_at_different_blocks_keep_their_times_together`, which was seen to fail without the fix.
