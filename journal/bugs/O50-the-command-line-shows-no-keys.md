# O50. The command line shows no key, altitude or heading

**State:** fixed

**Found by.** The outside check, by hand: `baton snapshot --json` showed no key in any of ten branches of a world that had position reports.

**How it showed.** `snapshot --json` and `where --json` left out `key`, `report_tick`, `altitude_m` and `heading_deg`, which `reports.md` says that an entity has when it is read. A gateway gave them, and nothing was lost.

**Cause.** The command line has its own view of an entity, and reports were not added to it.

**Fix.** It has the four fields, which are `null` where the entity has none. The table that is printed without `--json` is unchanged.

**Test.** `test_the_command_line_shows_what_was_reported` in `tests/test_reports.py`.
