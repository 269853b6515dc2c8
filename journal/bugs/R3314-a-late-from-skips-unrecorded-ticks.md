# R3314. A named recorder with `--from` skips unrecorded ticks, if its folder has older ones

**State:** fixed

**Found by.** A tester of the fixes to recorders. Format 11 does the same.

**How it showed.** The only named recorder died at tick 505. A folder with an old recording was then run with a name and a late `--from`. It leapt to tick 1,001 and signed for all, so once the dead one was dropped, the servers deleted ticks that no recording had.
Going back to fill a hole ([R3731](R3731-a-recorder-signed-over-a-hole.md)) leaps in the same way with `--from`. Without it, that can mark a gap for ticks which are in the archive.

**Cause.** `Track::at_most` starts at `--from` for a track that has ticks. When its next tick is gone, `on_trimmed` seeks from there, and the gap does not keep it from signing.

**Fix.** `--from` says only where a track with no ticks begins, so one that has ticks goes on from the oldest that the servers keep, named or not.
A named recorder also seeks beyond the first unrecorded tick only once it has been refused there. It must go on then, or servers that have really lost those ticks would hold the world for good.
A hole begins after the recorder's own last tick, if its archived parts lead into it, so going back no longer forgets them.

**Cost.** At most one more question to the servers for each gap.

**Tests.** `a_named_recorder_with_a_late_from_skips_no_unrecorded_tick_though_its_folder_has_older_ones`, on real processes, `a_track_that_has_ticks_goes_on_from_the_oldest_that_is_kept_whatever_from_says`
and `a_tick_that_no_recording_has_is_passed_only_once_it_has_been_refused`.
