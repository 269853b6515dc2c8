# L3621. Each renewal of the lease delays the whole world

**State:** open

**Found by.** A tester of faults and recovery at full size, on real processes.

**How it showed.** With no fault, the world's p99 handoff rose from about 90 ms to between 380 and 615 ms every 10 s. With 800 servers the median rose from 135 ms to about 250 at each renewal.

**Cause.** `Clock::adopt` hurries a renewal down every link, as it does a pause.

**Proposed fix.** Hurry only an entry that changes the schedule or the members. Announce the rank of any other at a random moment, and let each server and client fetch it from one source. Name the recorders' terms by their hash.

**Tests.** None. It shows only as a delay, with about a hundred servers.
