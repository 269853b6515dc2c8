# R725. With a full history, a restart halts a group for 6 to 7 s

**State:** open

**Found by.** A tester of the core.

**How it showed.** One mate was down, and a server with 863 MiB of history was restarted. Its group stood still for 6 to 7 s, and for 2 s with 82 MiB.

**Cause.** A start checks and indexes every segment, and every file of events, before it listens.

**Fix.** None was tried, for want of time. What only the budget keeps could be indexed in the background. The log would have to say from which segment on it has all votes that count, and the server must call no older tick gone meanwhile.

**Tests.** `a_start_does_not_wait_for_history_that_only_the_budget_keeps` is expected to fail.

**A second look,** with nothing built. A start cannot simply leave the old segments for later. The heads of their flushes are the only record of the numbers that earlier starts skipped (`Index::skipped`), and those expose a disk that was put back.
A server that voted before it had read them would expose fewer old disks than now. So each segment would first have to restate them, which is a new record in the log.
