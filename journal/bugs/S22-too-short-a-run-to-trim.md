# S22. A server that dies a moment after each start never trims its disk

**State:** open

**How it showed.** It is what the fix of [S10](S10-restarts-never-trim.md) left. A server that was restarted every 0.15 s kept up
with its group, and its disk grew without limit. With runs of 0.3 s it did not, in a test whose segments are small.

**Cause.** Uptime is counted at heartbeats, so a run that is shorter than one ages nothing. A real server must also prepare its next
segment, which takes at least a third of a second, and write a checkpoint. Each start begins those anew.

**Fix.** None has been tried. Counting the uptime more finely would pass the test and help no real server. A start would have to
finish that work before it logs anything more.

**Cost.** None yet.

**Tests.** `a_server_that_dies_a_moment_after_each_start_still_trims_its_disk`, which is expected to fail.
