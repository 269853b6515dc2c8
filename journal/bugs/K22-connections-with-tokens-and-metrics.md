# K22. Viewers could use up a gateway's files, and a silent caller held up a metrics port

**State:** fixed in part

**Found by.** A reader of the journal.

**How it showed.** With 200 files, viewers who left their connections open shut everyone out. Each silent connection held up a scrape for 2 s.

**Fix.** Connections with tokens have half of the files, or 9/16 for commanders and 10/16 for controllers. Further ones are served, but stay strangers. A metrics port waits for 16 requests at once, on its one thread.

**What is left.** Tokens last until they are replaced, and a metrics port has no password. Each would be a new feature, and neither was tried. A caller who does not read a large answer can still hold that port for 2 s.

**Tests.** `test_viewers_who_leave_connections_open_do_not_shut_out_a_controller`, `test_silent_connections_do_not_hold_up_a_scrape`.
