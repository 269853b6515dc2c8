# R725. With a full history, a restart halts a group for 6 to 7 s

**State:** fixed

**Found by.** A tester of the core.

**How it showed.** One mate was down, and a server with 863 MiB of history was restarted. Its group stood still for 6 to 7 s, and for 2 s with 82 MiB.

**Cause.** A start checks and indexes every segment, and every file of events, before it listens.

**Fix.** Each segment says how far back a start must read, and the rest is indexed while the server runs: see [the decision](../short-start.md). [R1870](R1870-a-halted-region-slows-a-start.md) is what remains.

A start could not simply leave the old segments for later. The heads of their flushes were the only record of the numbers that earlier starts skipped, and those expose a disk that was put back. Each segment now restates them.

**Tests.** `a_start_does_not_wait_for_history_that_only_the_budget_keeps`, and those of `store/tests/backlog.rs`.
