# R705. `baton branch` never said that its recording was cut short

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** It restored tick 82 from a killed recorder's folder with no word, and so left out a spawn of tick 84.

**Cause.** Each command had its own lines for cuts and gaps, and this one had none.

**Fix.** `branch`, `export` and `custody` share one type, `Omissions`, for their text and their JSON.

**Nearby.** `export` refused a `--from` or `--to` inside a gap. It now leaves the gap out and lists it, as documented.

**Tests.** `a_crossing_is_recorded_from_genesis_whether_the_recorder_stops_or_crashes`, and for the export `a_recorder_marks_the_ticks_that_it_has_lost_and_another_recording_fills_them_in`.
