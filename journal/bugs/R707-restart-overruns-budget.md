# R707. After a restart, a data folder passed its budget

**State:** open

**Found by.** A tester of long and heavy runs.

**How it showed.** A restarted server held 260 MiB with `--history-mib 200`, while its mate held 201.

**Cause.** A start took all that the last run had written to be as young as that run's end, so nothing was trimmed for `keep_ticks`.

**Fix.** In part. The horizons move while the log is read, as they did when it was written. Only what was not overdue at a run's end is renewed.

**What failed.** Renewing only what was younger than `keep_ticks`. A halted region's last ticks are older than that, and were dropped as it caught up after a restart, before its clients were back. A fault test showed it.
So a budget that holds under twice `keep_ticks` and three checkpoints can still be passed for a while: a tester saw 229 MiB with budgets of 160 and 200.

**Tests.** `a_disk_that_has_filled_its_budget_goes_on_being_trimmed_after_a_restart`. `a_restart_does_not_push_the_disk_over_its_budget` is expected to fail.

**Tried again.** With no renewal at all, the disk keeps to its budget after a restart, and the tests of the store, the node, long halts and disk faults pass. So none of those guards the renewal.
It was not kept. It drops all that the narrower rule above dropped, and more, and a client that loses ticks is worse than a disk that is over its budget for some minutes.
A client that was almost `keep_ticks` behind can have that time again only if the disk holds twice as much. What is left to try is to renew only the ticks of regions that were halted, with the simulator as judge.

**At `765e33bf`** the script that first showed it gave 256 to 258 MiB in three runs, where `e46d6d56` gave 227 in two. Why it is worse was not traced.
