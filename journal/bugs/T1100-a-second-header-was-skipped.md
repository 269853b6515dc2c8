# T1100. A second header with a further column was skipped, and a row played without its cue

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** Two event lists were joined. The second had `cue` where the first had `owner`, and its row played by itself. Vehicles under a second header likewise lost their routes.

**Cause.** A row was taken for a repeat of the header if it matched in the columns that are read. Its other cells were never looked at.

**Fix.** It is refused if one of those differs from the first header and names a column, or looks like one that is lacking. A repeat that begins with a byte order mark, which was refused for its `kind`, is now skipped.

**Tests.** `a_second_header_is_skipped_only_if_it_names_no_further_column`. It was seen to fail without the fix.
