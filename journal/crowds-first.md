# A crowd's servers go first

## The problem

On 12 cores a stampede's p99 handoff was three to nine times what it is on 32. The kernel's accounts showed why.
At 120,000 crossings a second on 12 cores, a hot voting thread **ran for a third of the time and waited for a core for half of it.** It had the same weight as 32 calm servers that each need a third as much.
So it was busy for 85 to 90% of the time, and any lump became a queue at the border.

## What was built

For two seconds after 512 crossings at once, a server's voting thread lowers its niceness by 10 (`console/src/crowd.rs`). The allocator already went by that sign. Nothing in the core changed.

**It needs the right to do so:** root, `CAP_SYS_NICE` or `ulimit -e 30`. The lab's timed runs are root's. Without that right a server is as it was.
It also gains nothing on a machine with cores to spare, or between control groups. The shipped service forbids the call, and has `CPUWeight=1000` for the same end.

## Figures

One program ran with the change off and on in turn, on an AMD EPYC with a load of 80 to 170 from other work, of which some reached our cores. It had no LTO, and its disks were in memory. Every audit passed.
`field-stampede` was cut to 14 s, with its three liars. The other rows are `one-border` with a crowd of 5 s. Each line is one pair of runs, and all are shown. Times are ms, as p50/p99. The p99 transfer of all handoffs was within 120 of the crowd's p99, where it was noted.

| | the crowd: off | on | its bystanders' p99 lag: off | on | all other crossings: off | on |
| --- | --- | --- | --- | --- | --- | --- |
| `field-stampede`, 12 cores | 484/1,008 | **103/394** | 729 | 238 | 58/680 | 90/344 |
| | 778/1,828 | **114/351** | 930 | 280 | 123/974 | 147/409 |
| | 2,897/4,907 | **557/1,459** | 1,159 | 956 | 184/1,103 | 424/1,736 |
| the same, with 9 cores for the servers and 7 for the clients | 189/843 | **85/194** | 453 | 122 | 38/300 | 40/163 |
| | 136/274 | **84**/275 | 221 | 143 | 38/182 | 47/168 |
| 120,000 a second, 12 cores | 519/909 | **154/390** | 593 | 313 | 48/593 | 104/492 |
| | 3,002/4,007 | **590/918** | 786 | 863 | 108/836 | 300/1,375 |
| 60,000 a second, 12 cores | 152/261 | **86**/293 | 163 | 210 | 37/163 | 66/307 |

A destination's thread waited for a core for 39 to 56% of the time, and now waits for 16 to 38%.

**It makes no CPU, so others pay.** The calm servers' wait rose by 6 to 16 points. Where the machine was fullest, the other crossings and the commands took two to three times as long: a p99 command of 2,438 against 1,096.
Where the crowd was keeping up anyway, its p99 gained nothing. With the clients on cores of their own, as at full size, the others paid little. Here 8 servers of 40 are hot, where a machine at full size has one of 22. That was not timed.

In those two runs the worst second was the crowd's first. The priority rises only with the first commit, and the border's credit is still growing. We did not tell those two apart.

## What lost

**Five in place of ten** gave the crowd 215/1,146 in `field-stampede`, 2,642/3,806 at 120,000 a second, and 92/345 at 60,000. It cost the others less. Those are single runs.

**Time slices and policies do nothing for the calm.** We guessed that short slices would let a vote pass another server's execution, or that long ones would spare the caches.
Forty calm servers had 9 cores, and the clients 5. The settings were changed from outside every 2.4 s, in random order within one audited run of 100 s. Each row has the median of 8 to 11 seconds.

| | handoff p50 | p99 (range) | a voting thread runs; waits, in ms a tick |
| --- | --- | --- | --- |
| as it is, with slices of 2.8 ms | 39 | 137 (96 to 157) | 7.7; 16.6 |
| slices of 20 ms, and 0.1 for the sync's thread | 39 | 133 (99 to 249) | 7.4; 17.8 |
| slices of 0.3 ms, and the same | 44 | 159 (97 to 238) | 7.5; 17.8 |
| `SCHED_BATCH` | 41 | 153 (98 to 165) | 7.3; 19.8 |
| the disk's thread in `SCHED_BATCH` at a niceness of 15, and 0.1 ms for the sync's | 39 | 115 (91 to 151) | 7.7; 16.6 |

The last is within the noise, and could starve checkpoints. Reordering equals moves the wait about, and only less work shortens it.
With 60,000 a second, slices of 20 ms gave the crowd a p99 of 358 and 374, slices of 0.4 gave 449 and 472, and the default 426 and 1,424. On top of the priority, the long ones gave 323 against 293.

## What was not built

- **A second thread for packing.** It could take a quarter of a destination's work at most, where the wait for a core was longer than all of that work. It is still the next step for a server that may not raise its priority, or that has a core to itself.
- **Calm servers that lower their priority** would need no right. But a thread cannot take that back without one, and a calm server would lose to every other program on its machine.
