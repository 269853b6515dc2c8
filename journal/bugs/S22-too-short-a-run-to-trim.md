# S22. A server that dies a moment after each start never trims its disk

**State:** fixed

**Found by.** A second reader, attacking the fix of [S10](S10-restarts-never-trim.md).

**How it showed.** It is what the fix of [S10](S10-restarts-never-trim.md) left. A server that was restarted every 0.15 s kept up
with its group, and its disk grew without limit.

**Cause.** Uptime was counted at heartbeats, so a run that is shorter than one aged nothing. A real server must also prepare its next
segment, which takes at least a third of a second, and write a checkpoint. Each start began those anew.

**Fix.** Every flush counts the uptime. And if the last run was shorter than ten seconds, the start itself writes the checkpoints that its replay has
made, moves on from a full segment, and trims (`Store::make_up_for_short_run`).

**Cost.** Such a start takes longer by that work, which is usually none, and at most a segment of 16 MB and four checkpoints of each region. Each flush is 25 bytes longer.
Blocks are still kept for `keep_ticks` of uptime, so a server that is mostly down keeps more of them than its mates.

**Tests.** `a_server_that_dies_a_moment_after_each_start_still_trims_its_disk`, `a_server_that_dies_before_any_job_is_done_still_trims_its_disk`.

**Attacked.** A halted region, or a seat that the server had lost, still kept its disk from being trimmed: [S31](S31-a-crash-loop-beside-a-halted-region.md).
Power cuts, damage, copies and a full disk were followed through each step by reading, and lose nothing.
Its changed test is [as strict](../changed-tests-exit-codes.md) as before.
