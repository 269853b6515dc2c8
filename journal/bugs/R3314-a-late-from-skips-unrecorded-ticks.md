# R3314. A named recorder with `--from` skips unrecorded ticks, if its folder has older ones

**State:** open

**Found by.** A tester of the fixes to recorders. Format 11 does the same.

**How it showed.** The only named recorder died at tick 505. A folder with an old recording was then run with a name and a late `--from`. It leapt to tick 1,001 and signed for all, so once the dead one was dropped, the servers deleted ticks that no recording had.
Going back to fill a hole ([R3731](R3731-a-recorder-signed-over-a-hole.md)) leaps in the same way with `--from`. Without it, that can mark a gap for ticks which are in the archive.

**Cause.** `Track::at_most` starts at `--from` for a track that has ticks. When its next tick is gone, `on_trimmed` seeks from there, and the gap does not keep it from signing.

**Proposed fix.** Start such a track at its own last tick, and never let a named recorder seek past the first tick that no recording has.

**Tests.** `a_named_recorder_with_a_late_from_skips_no_unrecorded_tick_though_its_folder_has_older_ones` is expected to fail.
