# R711. `baton export --agency` said that an admitted agency did not exist

**State:** fixed

**Found by.** A tester of changes of the members.

**How it showed.** With only the first world file, the whole export had the agency's rows, and `--agency` exited with 2.

**Cause.** The name was looked up before the recording's amendments were read.

**Fix.** It is looked up afterwards.

**The same mistake elsewhere.** `baton gateway --replay` looked up its `--agency` and `--key` too early as well.

**Tests.** `a_key_and_a_quota_are_changed_and_an_agency_joins_with_no_server`.
