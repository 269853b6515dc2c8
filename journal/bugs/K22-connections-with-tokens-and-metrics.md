# K22. Viewers could use up a gateway's files, and a silent caller held up a metrics port

**State:** fixed in part

**Found by.** A reader of the journal.

**How it showed.** With 200 files, viewers who left their connections open shut everyone out. Each silent connection held up a scrape for 2 s.

**Fix.** Connections with tokens have half of the files, or 9/16 for commanders and 10/16 for controllers. Further ones are served, but stay strangers. A metrics port waits for 16 requests at once, on its one thread. Nor does it wait for a caller to read: it keeps up to 16 unread answers, and drops the oldest.

[People's own tokens](../named-people.md) expire.

**What is left.** The three shared tokens last until they are replaced, and a metrics port has no password. A shared token that expired by default would also break every tool that was set up by the released manual.

**Tests.** `test_viewers_who_leave_connections_open_do_not_shut_out_a_controller`, `test_silent_connections_do_not_hold_up_a_scrape`, and `callers_who_do_not_read_do_not_hold_up_a_scrape`, which was seen to fail without its fix.
`a_caller_with_no_password_is_told_nothing` and `test_a_token_that_was_made_ten_years_ago_is_refused` are expected to fail.
