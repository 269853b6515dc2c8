# A crowd's servers go first

## The problem

On a full machine a stampede's p99 handoff was two to eight times what it is with cores to spare. The kernel's accounts showed why.
At 120,000 crossings a second on 12 cores, a hot voting thread **ran for a third of the time and waited for a core for half of it.** It had the same weight as 32 calm servers that each need a third as much.
So it was busy for 85 to 90% of the time, and any lump became a queue at the border.

## What was built

For two seconds after 512 crossings at once, a server's voting thread lowers its niceness by 10 (`console/src/crowd.rs`). The allocator already went by that sign. Nothing in the core changed.

**It needs the right to do so:** root, `CAP_SYS_NICE` or `ulimit -e 30`. The lab's timed runs are root's. Without that right a server is as it was.
It also gains nothing on a machine with cores to spare, or between control groups. The shipped service forbids the call, and has `CPUWeight=1000` for the same end.

## Figures

In the first pair of runs of `field-stampede` on 12 cores, the crowd's p50 and p99 went from 484 and 1,008 ms to 103 and 394. Its bystanders' p99 lag went from 729 to 238, and the other crossings' median from 58 to 90.
