# G906. A report with no key succeeded, and was dropped

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** `POST /v1/reports` with a name and a place, but no `key`, gave 200 and no failure. So did `/v1/removals`.

**Cause.** A missing `key` was read as a table of no rows.

**Fix.** In JSON it is `invalid`. An empty array is still a table of no rows. Protobuf cannot tell the two apart.

**Tests.** `test_a_table_with_no_keys_is_invalid_unless_it_says_so` fails without the fix.
