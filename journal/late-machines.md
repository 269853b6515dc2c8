# A late machine is not a full link

## The problem

At [full size](where-the-time-goes.md) a stampede waited 15 to 33 s, though its groups' threads ran for only a third of the time. The machines that lost most time to their hosts sent 21 to 35 Mbit/s, where the others sent 180.
Their servers fell behind, and then caught up at 4 ticks a second.

[The pacer](traffic.md#the-pacer) takes any rise in the votes' delay for a queue on the agency's link, and sends less until it is gone. A trace of every stamp on one server of each machine showed delays that no link causes:

| ms over the shortest, with the pacer blind | p50 | p90 | p99 | the p50 and p90 of the shortest in each 300 ms |
| --- | --- | --- | --- | --- |
| an ordinary machine | 8 to 12 | 13 to 34 | 21 to 50 | 3 to 6, and 7 to 12 |
| one that lost 28% to its host | 16 to 18 | 55 to 60 | 165 to 187 | 8 to 10, and 20 to 26 |
| one that lost 43% | 20 to 25 | 170 to 271 | 762 to 923 | 11 to 12, and 105 to 172 |

They were no shorter with the pacer at work. A large flow's target is 4 ms, so even an ordinary machine held a crowd's blocks to about 1.3 MB/s, and a slow one held all its traffic near the floor.

## The rule

A server notes how late its own timers fire (`transport/src/lateness.rs`). Four times the second longest wait of the last five seconds, beyond 1 ms, is *excused*, up to 100 ms. Each end of a path takes its own excuse off the delay.
It also believes only a queue that has stood for 24 times its excuse, up to 350 ms. On a prompt machine both are nothing, and the pacer is as it was.

No peer can make our timers late, and a link's queue cannot either. So the rule has no feedback, and gives a liar nothing.

## The runs

These are p99s in ms, of 20 s of the whole exercise with its stampede and no fault. A transfer is up to 50 more. Each is one run, of a build with no LTO, and the hosts' load changes from run to run. The last two had other machines than the first three.

| | stampede | other handoffs | changes of leader |
| --- | --- | --- | --- |
| as it was | 15,361 | 375 | 1,732 |
| blind to every queue | 1,875 | 302 | 501 |
| only a queue that has stood for 300 ms lowers the rate | 3,057 | 1,301 | 2,963 |
| the excuse alone | 2,765 | 377 | 725 |
| the excuse, and a window of 500 ms | 969 | 461 | 923 |

None broke a promise. The first had 7 commands that the audit could not check, since they were answered after its recording had ended. The trial's commit is "Trial: lower the rate only for a queue that has stood for a while".

## What lost

- **A fixed window,** though it gave the best run. On a link that is really full, the model's p99 queue went from 7 ms to a full buffer with a window of only 150 ms. So the window follows the machine's lateness.
- **The excuse alone.** We expected a packet's delay to be a few times a timer's. Its p90 is about 6 times, and its p99 over 15, since the kernel favours a thread that has slept. One spike then cut a quiet path to 170 KB/s.
- **Learning each path's jitter,** which would also cover radio links. It was reasoned, and not built: a flow that swings on a full link causes jitter, would excuse it, and would then swing more.
- **Waiting for lost packets** before pacing at all. That takes a full buffer, at the start of each stampede.

**A wrong guess.** We first blamed the catching up, which fetches region by region. It was only waiting for the pacer.

**What it costs.** A machine that is both late and on a full link is paced loosely, so its votes wait in the link's queue too. A route that jitters between prompt machines still throttles them, as [a longer one did](bugs/K67-a-longer-route-holds-bulk-up.md).

## On links that are really full

These are shortened, audited runs on imitated links, on a machine with several times as much work as cores. So its servers were late too. A temporary switch turned the excuse off, in turn. Times are in ms, and a transfer is up to 50 more than its handoff.
The first figure with the excuse is from a build with huge pages. The last column is from [real](heavy-frames.md) [machines](figures-of-older-code.md), at the scenarios' full length.

| | with the excuse | without | earlier |
| --- | --- | --- | --- |
| `overrun`, 20 s: the crowd's longest wait, s | 10.2, 11.7, 10.7 | 15.0, 12.7 | 11.6 to 14.6 |
| its bystanders' median lag | 189, 248, 210 | 110, 99 | |
| their p99 | 592, 561, 634 | 883, 1,016 | 185 to 241 |
| changes of leader | 58, 60, 96 | 34, 44 | 0 to 20 |
| packets dropped | 1,502, 10,120, 6,800 | 0, 0 | |
| `brownout`, 32 s: the stall beside one agency's link | 179, 181 | 217 | 169 |
| healing after everyone's, s | 3.3, 3.5 | 4.7 | 7.0 to 9.8 |
| changes of leader in that | 56, 60 | 74 | 17 |
| `field-siege`, 34 s: p99 handoff | 317, 199 | 167 | 157 to 196 |
| its longest stall | 284, 211 | 234 | 259 to 304 |

So the excuse costs nothing in `brownout`, perhaps a little in `field-siege`, and [overfills the links of `overrun`](bugs/L1933-late-machines-overfill-a-full-link.md). The siege's 317 came of one second with a p99 of 1,304, under `hoard`, which was not traced.
`baton status` still says `FULL LINK` in `overrun`, but its queue leaves out what is excused, and was often 0 ms. The two tests in `floods/pacing.rs` passed 24 times of 24, at a load of over 200.

## Why loss does not end the excuse

A full link drops packets, and we expected a late machine not to. So a retransmission was to withdraw the excuse. These are the kernel's counts for 60 connections on each of two servers' machines at full size, in a run with no fault.

| about 95 s into the run | connections that had retransmitted | segments sent again, less those that had arrived after all |
| --- | --- | --- |
| one machine | 48 | 0.05% |
| another | 50 | 0.11% |

That is one loss in about 25 s on each connection, and a server has dozens. A rule for the whole server would never excuse anything, and one for each path would often take a slow host for a full link again.
Those machines sent 258 Mbit/s at the median and up to 320, under a cap of 333, so some of the loss may be of a link that was really full. A machine that is both is the one that must not throttle itself to the floor.
The rule was not built. It would also need the product's first `unsafe`, to read `TCP_INFO`.

**A smaller excuse is no cure either.** In the model, one flow fills a link that has a buffer of 100 ms. Its packets are prompt, and its receiver's timers are late.

| excused, ms | 0 | 2 | 5 | 10 | 25 | 50 | 100 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the buffer is over half full, % of the time | 1 | 1 | 12 | 40 | 46 | 52 | 99 |

So half of the harm comes from the wait for a queue to stand, which the full size needed.

**What is left to try.** A late machine should delay packets both ways, and a full link only one. So a path could excuse no more than the spikes that it sees the other way, which its round trips show.
That could only tighten today's rule. Whether a slow host's delays are really alike both ways needs a trace at full size first.

## Downloads

A download may go 1.1 times as fast as it lately has. A server that woke less often than every 20 ms lost part of its allowance, seemed idle, and so stayed at 1 MB/s for good. What is lost that way now counts as used.

No test was changed.
