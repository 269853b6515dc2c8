# R120. The judge excused expiries that no backlog had caused

**State:** fixed

**Found by.** A second reader, attacking the fix of [R95](R95-a-backlog-outlasted-its-commands.md).

**How it showed.** By attacking [R95](R95-a-backlog-outlasted-its-commands.md). A client was made to date its commands for 120 ticks, and not 6,000. Before R95 that failed 5 of the first 40 seeds, and after it none.

**Cause.** An expiry was excused if the command's last valid tick came before the end of the agency's time for recovery. That is at least 15 s after the healing, in every run.
Nothing checked that the command had had its five minutes, or that there was still a backlog when they ended.

**Fix.** The command must also have been valid for 6,000 ticks, and another of that client and agency must have been answered in the last 15 s of them (`lab/simulator/src/clients/expiries.rs`).
The same five seeds fail again, and R95's passes.

**Cost.** None to the system. In a run whose backlog really outlasts five minutes, a command that is starved still looks like one that waited its turn: such a client passes R95's seed.
In any other run it fails, since the command is unanswered when the time is up.

**Tests.** `a_good_command_may_expire_only_after_its_whole_life_in_a_backlog_that_still_moves`, and the planted bug "a client dates its commands for six seconds".

**Attacked.** By reading, the judge is at least as strict as R95's everywhere: it excuses an expiry only if R95's condition and two more hold, and it draws no dice, so every run is the same.
Against the judge before R95, it excuses only an `Expired` after the command's full five minutes, in a backlog that is still allowed and still moves. That is R95's case, together with the starved command that the cost above admits.
