# One window in the client

**The problem.** A throttled client spent its budget on repeats. It took each tick without `Throttled` for an empty queue, and sent its commands
again in new lists, which then stood in the same queue. After a power cut of 30 s, commands still took over a second 117 s later. Most of the 70 failures in
371,500 simulator seeds had the same cause. The client had five limits by then, each a patch on another: a window for the region, a pause
to drain it, a trial window for each entity, stop-and-wait after a loss, and a fixed size of list ([quota](quota.md)).

**What avoids it.** The client could not tell a list that is lost from one that waits, and every wrong guess cost budget. Tuning the guess had been
tried: it cut 601,291 repeats to 9,801, and the backlog still took 58 s. So now a wrong guess costs no budget.

- A command never has two live copies in one region. It is sent there again only when its list has been answered or has expired. So an answer names
  its list exactly, and the count of what is in flight cannot drift, which is what sank the second design in [quota](quota.md).
- A list that seems lost is sent again *unchanged*. Replicas know it by its hash, and take it once.
- That still costs bytes, and silence may mean a full link. So the client first asks the replicas the time, behind the list on the same connection.
  It repeats only when f+1 have answered, and a later block still lacks the list.

Replicas used to drop a list once its client had a much newer one in a block. That list is now the only copy, so the rule is gone.

**The size of the window** follows how long its lists wait for a block: it grows by half of each list that waits less than two ticks, and otherwise
shrinks in proportion to the wait. Copies that were turned away earn nothing. Working the size out from the quotas was considered and not built,
because the client cannot know what its agency's other gateways send, what the patch will lend, or what the link carries.

## What went wrong on the way

These are from `crates/client/tests/session`, in made-up time.

| first design | what the test showed | now |
| --- | --- | --- |
| the window doubles while lists are prompt | it was as large as the agency's savings when they ran out, and 1,650 of 20,000 commands expired and were sent twice | it grows by half: none |
| each list has its own back-off | more than the 8 copies allowed went to a region that drops everything | one back-off for the window |
| no stop-and-wait, since a lost list is repeated | with every other list dropped, 28 copies of 20 commands were answered `OutOfOrder` | 16 lists go one at a time after such a loss: at most 8 |
| a target wait of 8 ticks; then 4; then 2 | a truck that crosses every 40 ticks cost 126, 84 and 70 wasted copies, where fewer than 60 are allowed | see below |

**Wrong guess.** We took those last wasted copies for the standing queue that any such window keeps, and lowered the target twice. A list of the copies
showed one or two more lists in flight than the wait explained. We read that as the lead: a list that waits for room looks like one that was sent too late, so the client
sends *all* its commands earlier, up to 100 ms. The test passed once answers from a window with a backlog no longer moved the lead. With so short a target, a client
300 ms away would always seem to be in a queue, so the wait is counted from when the list can have arrived.

## Two ways to miss an entity for ever

Later sweeps found two seeds in which a few commands were never answered. In both, the entity crossed one border to and fro, and the client's tries fell in step with it.

- **Seed 5107135.** The entity crossed in every tick, and an answer took two. One live copy for each region then means one try every other tick, always in the wrong one.
  The old client had sent a copy in every tick, so this came with the new design.
- **Seed 5001836.** On a tiny budget each list waited eight ticks, and the entity came and went about every 25. Each arrival reassured the queue, so it sent all its commands again. Two thirds of
  the budget went on those behind the first, and the first always came while the entity was away.

Now a queue whose first command has been sent six times, and whose entity has moved three times meanwhile, sends only that command, and spaces its tries unevenly, one to seven ticks apart.
`tries_do_not_fall_in_step_with_an_entity_that_crosses_to_and_fro` never ends without that.

The first form of that fix had a fault of its own, which seed 931000300 found within 1,200 seeds. The copy for an earlier owner started the gap, and so held back the copy for the present one.

## Figures

| case | before | after |
| --- | --- | --- |
| seeds 0..1500, under the stricter judge | 1 fails; slowest recovery 37.6 s; 52,009 copies told to try again | none fails; 20.7 s; 45,441 |
| the 70 seeds that failed at `801818b` | all fail | all pass, with the other fixes and the judge's below |
| 20,000 commands at a budget of 192 KiB a second, made-up time | | 20,000 copies, 350 ticks |
| 15,000 commands after an outage of 600 ticks, quotas lifted, made-up time | | no copy wasted, 3 ticks |

On real processes, with the patch's allowance, on a loaded machine and not built for release, one run each:

| case | result |
| --- | --- |
| `backlog.toml` | every bound met. The median command took 121 ms and the slowest 33.1 s, after a cut of 30 s |
| `brownout.toml` shrunk to 16 regions on 12 servers, 5,000 commands a second, links of 30 Mbit/s cut to 2 for 10 s | healed in 3.6 s; the slowest command took 12.6 s; none unanswered |
| Python spawns 300,000 into one region (`tests/test_loads.py`) | 14.7 s, with a receipt for each |
| 1,200 steers a second through one gateway, and through ten | p99 81 ms both times |

Calm commands, in `small.toml` for 10 s on a loaded machine, took 42 ms at the median and 67 at p99, against 43 and 69 at `6e62f66`. With remote clients 30 ms away, for 15 s,
they took 127 and 158, against 119 and 162. Those are single runs, and much else changed between the two.

**The least window** matters only at the simulator's tiny budgets, where a short list costs more than its commands and a long one goes stale. A copy of the simulator,
not committed, had every seed's commander ask every 30 to 36 ms. In seeds 5000..5300, least windows of 160, 256 and 512 bytes gave mean recoveries of 5.0, 4.8 and 4.7 s,
and 16,587, 17,168 and 18,490 copies told to try again. No seed used more than 56% of its time. It is 256.

## The gateway

It allowed each command 10 s from when it took it, however many were ahead. A longer timeout would only move the limit, and would hide a real stall for as long.
Instead the timeout runs only while the command gets no nearer: its window has had neither an answer nor a `Throttled`, or its entity keeps turning it away.
And batches wait for room once 65,536 commands are unanswered, so that none outlives its five minutes in the queue.

## The simulator's judge

| change | why | what it allows |
| --- | --- | --- |
| each agency has its own time, fixed at the healing | one agency's throttling excused all, for up to 45 s, and waste earned more | 15 s, and twice what its budget needs for its backlog |
| a mempool with room for one list | no client can then send more than a list every other tick. Seeds 910017353 and 913031292 still failed with the new client | two ticks for each list, if that is longer than the budget's time |
| mempools must empty within two lifetimes of the last list sent | it was counted from the healing | no excuse for a backlog any more |
| a liar's frames that wait to be read | the bound on memory had no term for them. Seeds 910023875 and 919013659 | one full queue as a server and one as a client, for each liar |

## Not done: fewer signatures

At test scale the servers check 9,600 signatures a second for commands. That is 12 agencies, 20 ticks and 40 servers: a client already signs once a tick for all its regions.
Signing less often would add latency. A follower could trust a list that came over the agency's own connection, but a leader must check, since mates that lack the list fetch it with its signature,
and a server that leads any region would then check nearly as many. This was reasoned, and not measured.
