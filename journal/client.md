# The client: hedging, and routing commands

Handoff time is measured at a client, faults included. A group can replace a bad leader promptly and
the figure still be ruined by a client that keeps listening to it.

Figures marked *simulated* are from `crates/client/tests/session`, which prints them with
`--show-output`: real regions behind scripted servers, 1 ms each way, a block in hand 5 ms after it is due.

## Which replicas to follow

We ran three policies against four real servers in one process: 16 regions, 8 s calm, then 2 s in which
one server goes on voting but tells clients nothing. The two losers were one-line changes to the winner,
and were not committed. Each ran three times, on a machine with a load of 30 to 60 on 32 cores. That put
the calm p99 anywhere from 21 to 208 ms whatever the policy, so only the copies are a firm result.

| policy | blocks sent per region and tick, calm | worst lag with the silent server |
| --- | --- | --- |
| one replica, left after 250 ms | 0.90-0.99 | 255, 255, 316 ms |
| all four, always | 3.65-4.00 | 131, 201, 107 ms |
| **one, and a race when a block is late** | 1.11-1.15 | 177, 175, 154 ms |

(Under one copy, because a group that is behind puts several ticks in a block.) Packets are the servers'
main cost, and a timeout never fires for a replica that sends everything 70 ms late. So we hedge. The
busy machine did show one thing well: when everything is late, hedging does not become a storm.

A late block brings in f+1 replicas, of which one is honest. If none has anything the group has
stalled, and all are followed until it resumes. After a few punctual blocks the fastest is kept.
*Simulated:* a replica that is silent, 70 ms late, skipping or rewinding costs one block, which comes at
22 ms. One that forges or babbles costs one at 7 ms, and one that closes its link costs nothing.

**What counts as late** ([`lag.rs`](../crates/client/src/feed/lag.rs)). A plain moving average can be
trained: a liar slows by a millisecond at a time. So the usual lag falls with any block, but rises only
during a race. A replica can still be late by less than the margin, 20 ms on a steady network, for ever.

**Wrong guess.** The first margin was 20 ms plus a quarter of the usual lag (33f4b25). But a large lag
is not a variable one: it may be distance, or the client's own clock. *Simulated,* with every replica
150 ms away, the block after the one that a silent replica withheld came at 406 ms. With a margin that
follows the jitter instead (abcb725) it came at 283 ms.

## Where to send a command, and when again

Commands leave once a tick, for every replica of one region: the entity's, as last seen in events.
After `Released` they go straight to the destination, where batches are applied before commands.

A queue that is turned away starts again from its head, so the cost of a wrong place is the number in
flight. That is unlimited at a known place, 128 at a likely one, and one probe a second after three
misses; `Arrived` or `Settled` opens it again. Silence is counted in the region's ticks, because a
stalled region still has what it was sent. *Simulated,* at 600 commands a second for one entity:

| | commands | copies sent | ticks to drain |
| --- | --- | --- | --- |
| crossing every second, or five times a second | 6,000 | 6,000 | 0 |
| crossing every second, with 60 ms to the servers | 6,000 | 6,330 | 2 |
| frozen, the destination stalled, 20 s in all | 12,000 | 12,000 | 2 |
| frozen, the border cut, 20 s in all | 12,000 | 12,318 | 2 |

Against the real servers above, one thread sent 20,000 commands a second and verified their answers in
0.18-0.21 of a core, with the loop that offered them.

**A rejection can be a success.** If a second copy reaches the entity's next region, the answer there is
`Replayed`, `Expired` or `Retired`, and it can come before the block in which the first was applied. It
is not enough that the first region has answered `NotHere`: a lying leader can include that copy again
while it lives. So those three wait until every region that had a copy is read to the end of the copy's
life, or to the rejection's tick. The price is that such a rejection waits out a stall.

**Finding an entity.** Taking the sighting with the most hops lets one liar win every search. A sighting
counts only when f+1 replicas of its region agree on it, and the most hops among those wins.

**Wrong guess.** Aiming by the clock alone left commands unanswered when a test set the clock back 90 s.
They now aim no earlier than the region's own next tick (a0bbcf9).
