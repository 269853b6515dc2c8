# R702. A recorder whose parts were archived hid its gap

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A stopped recorder's parts were moved away, and the servers dropped its next ticks. Run again, it marked nothing and exited with 0.

**Cause.** It took its place from the runs that were still in the folder, and a run needs a checkpoint.

**Fix.** Blocks count even with no checkpoint before them, and `recorder.place` has each region's last tick. A gap is measured from the later of the two.

**What failed.** Counting only the gaps beyond the saved tick. With a damaged part moved away, the recorder then marked a gap and exited with 0. Every gap that it marks now counts.

**Rejected.** Going on from the saved tick. A part may have been moved away because it was damaged, and its ticks would then be skipped while the servers still had them.

**Cost.** So a crew's newest part is still recorded again if it is missing, now with a warning. One small file is replaced each minute.

**Tests.** `a_dead_recorder_is_warned_of_beside_one_with_its_path_and_marks_its_gap_without_its_parts` and `a_recorder_goes_on_from_blocks_whose_state_has_gone_to_an_archive`.
