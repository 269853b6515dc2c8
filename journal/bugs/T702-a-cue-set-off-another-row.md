# T702. A cue set off a row that nobody had cued

**State:** fixed

**Found by.** A tester of setting up and directing an exercise, on real processes.

**How it showed.** Row 2 was cued in a pause. A row was put in above it and the rest numbered again, and the new row played. A cue also outlived a later `baton load`. And a running player sent its old command on the cue for an edited one.

**Cause.** A cue kept only a number and a moment.

**Fix.** It keeps its world and its command too, and counts for no other. A player drops a stale cue at its start, and says so. A cue of format 8 or 9 is tied to its row's command when a player first starts.

**Tests.** `a_cue_does_not_pass_to_the_row_that_takes_its_number`, `a_cue_does_not_pass_to_another_world`, `a_running_player_does_not_send_its_old_command_on_the_cue_of_an_edited_one`, `a_copied_cue_of_any_format_keeps_its_first_moment_and_its_command`.
