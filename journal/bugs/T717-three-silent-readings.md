# T717. A duration in days, a second sheet and a misspelt property passed in silence

**State:** fixed

**Found by.** A tester of setting up and directing an exercise.

**How it showed.** pandas' 20 minutes in a workbook loaded as one tick. A sheet whose header had `No.` for `number` was passed over. A list in GeoJSON with no `command` became all notes.

**Cause.** pandas writes a bare fraction of a day. Nothing said which sheets were left. GeoJSON was never asked for the needed columns.

**Fix.** A number of seconds below 1 is refused if it is whole seconds as days, and no whole milliseconds. The line of columns names the sheets that were not read. Some feature must have the needed columns.
A file whose durations are all multiples of three hours, such as 0.25 days, still cannot be told from one in seconds.

**Tests.** `a_duration_that_pandas_wrote_in_days_is_not_read_as_seconds`, `a_sheet_that_is_passed_over_is_named`, `a_list_in_geojson_whose_command_is_misspelt_is_not_taken_for_notes`.
