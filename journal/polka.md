# Ticks on time between sites 30 ms apart

**The problem.** At a round trip of 30 ms, three hops and two syncs take longer than a tick, so blocks queued. wan.toml had a p99 handoff of 181 ms and a
tick lag of 70. [ahead-of-the-tick](ahead-of-the-tick.md) had accepted that, because it met the bound of the time.

## The designs

They were first compared in a model of the timing, which gave wan.toml to within 3 ms. These are its p99 handoffs, in ms.

| design | at 30 ms | at 70 | why not |
| --- | --- | --- | --- |
| as it was | 203 | 434 | |
| **propose on the polka, and [release one tick ahead](release-ahead.md)** | **88** | 323 | |
| heights that overlap fully, as in Simplex | 138 | 277 | no better than the polka alone at 30 ms, and it changes the votes. It is the way on beyond 35 |
| a commit in two steps | 137 | 316 | at f = 2 one silent replica gives 214, and no maintained engine does it with 3f+1 |
| the same, with votes sent to neighbours | 88 | 287 | as above |
| the destination builds on the source's polka | 88 | 302 | a stuck region raises its neighbour's lag from 38 to 174 ms |
| votes sent to neighbours and clients | 120 | 301 | it gains one hop, for more bytes |
| the chosen two, and precommits sent one hop early | 73 | 289 | a liar could show a tick 15 ms before it is due |

Only the chosen design and the last were also prototyped. [`docs/tendermint.md`](consensus-library.md#two-heights-in-flight) has its rules, and
[model-checking](model-checking.md) the search that checks them. Alone (e83a317), it took wan.toml's p99 handoff from 195 to 132 ms and its tick lag
from 83 to 32, in one run each on a loaded machine.

**Staging two blocks.** The prototype undid both blocks and executed the first again. A second level of undo in every structure would have touched all
the code of borders and accounts. Instead `Region::pin` commits the first block inside the state, and keeps a copy of the small parts and the undo logs
of the large. Execution still knows of one staged block. The price is that a block which takes a checkpoint cannot be pinned, so one tick in 1,200 is proposed late.

**A trap that the prototype did not show.** A proposal that is made ahead is never logged if its round is skipped. A crash could then leave a record of
that height with no vote in it, and the leader would propose again. So a restart now doubts every height up to the one after its last record.

## Where the rest of the time went

With real packets, 2 ms syncs and remote clients, the p99 handoff was still 191 ms. Every step of every replica was then timed, with a patch that was not kept.

All figures below are from field.toml cut to 64 regions on 12 servers, with three tenths of the entities and commands, 15 watchers and links of 1 Gbit/s.
Each is one run of 10 or 15 s, of the test profile's build with that patch, **on a loaded machine**. Other work changed between the rows too, most of all
the packing of bytes before the last. So the steps' own times say more than the totals.

| after | handoff p50, p99 | transfer p99 | tick lag p99 | command p99 |
| --- | --- | --- | --- | --- |
| the polka, and releasing ahead | 100, 191 | 241 | 119 | 237 |
| syncing on another thread (ac91645) | 92, 175 | 225 | 105 | 240 |
| the client's lead (105676d), on a quieter machine | 90, 98 | 148 | 48 | 225 |
| a margin in the timetable (0e45f6b) | 90, 98 | 148 | 48 | 216 |
| no BBR for clients (2dd5653), and packed bytes | **86, 88** | **138** | **38** | **168** |

1. **A late group stayed late.** Heights now follow each other every two hops and two syncs. For a group that was late, that took a median of 52.4 ms, which
   is more than a tick. Its regions had fallen out of step with the others on their servers, so each waited for the others' syncs. With the sync on another
   thread it took 49.1 ms, and the share of heights that began late fell from 41% to 15%. A disk that syncs in under a millisecond is still synced in place, to save two wakings for each flush.
2. **Half of all precommits were not on disk when their tick was due.** The timetable used the fastest round trip that had been measured. And groups whose round
   trips differed a little each began a sync of their own. With 2 ms added, and rounded up to 4 ms, the median precommit was ready 1.3 ms early and not
   0.4 ms late, there were 12% fewer syncs, and the p99 commit came 26 ms after its tick and not 41. Commands must come 4 ms sooner for it.
3. **BBR.** A tick's commands took a median of about 27 ms over a hop of 16. And every few seconds one connection was 100 ms late for four ticks. That is the pattern of BBR,
   the kernel's default there, which paces bursts, and nearly stops for 200 ms in every ten seconds to measure the path. With Cubic, and a quarter of the bytes, they took 18 ms and the stalls were gone.
   Sockets now begin without BBR, and only bulk between servers asks for it.
4. **The client's lead faded** after four calm seconds until commands missed their tick, and rose again, for ever. A fade that ends in a miss is now undone, and not tried again for a minute.

What is left of 86 ms is one tick (50), the precommits' hop (17.6), and the hop to the client (18).

## Other distances

The same small world and conditions, after all of the above:

| round trip | handoff p50, p99 | transfer p99 | tick lag p99 | command p99 |
| --- | --- | --- | --- | --- |
| none, with local clients and quick syncs | 3, 5 | 55 | 5 | 75 |
| 10 ms | 16, 19 | 69 | 19 | 112 |
| 30 ms, with local clients and quick syncs | 69, 72 | 122 | 21 | 130 |
| 30 ms | 86, 88 | 138 | 38 | 168 |
| 30 ms, f = 2, on 14 servers | 87, 95 | 145 | 45 | 186 |
| 35 ms | 92, 180 | 230 | 129 | 237 |
| 40 ms | 114, 168 | 218 | 95 | 219 |
| 50 ms | 167, 234 | 284 | 123 | 266 |
| 70 ms | 233, 319 | 369 | 160 | 325 |
| 150 ms | 525, 686 | 736 | 322 | 608 |

**The cliff is still there.** From about 35 ms, two hops and two syncs fill a tick, so a group that is once late cannot make it up. Only a change to the votes
removes a hop from that cycle.

## What lost, and wrong guesses

- **Taking the next tick in early** once the leader is half a tick late (0c08bbe, removed in 57c6883). The p99 handoff went from 168 to 173 ms at a round trip of 40, from 234 to 218 at 50,
  and from 319 to 283 at 70, where the median rose from 233 to 276. Commands were no better anywhere, and worse at 40 (219 to 251), since they miss the tick that is taken early.
  It also let a leader among overloaded mates be 890 ms late and not 740.
- **Logging the prevote before the parent commits** would take one sync, about 4 ms, out of the cycle. It needs every voter to assemble and execute ahead, and a log of two heights. It was not built.
- **Passive links** were suspected of up to 20 ms. They cost nothing: a leader reads them when it wakes to propose, and 99.9% of batches entered the second block after their own.
- The margin was first used in judging the leader too, which made replicas 2 ms more patient. A scripted test caught it.
- **Seed 1000000000100 deposed an honest leader** at 57c6883. At ten ticks a second it proposed only 41 ms before each tick, as if waiting for its neighbours' batches, and a mate gave up on it while a liar withheld its vote.
  It passes at 4b32f04, after 5c5e143, by which mates expect that wait ([judging-leaders](judging-leaders.md)). The wait still makes a tick up to a hop late, at round trips from 16 to 20 ms. It is kept because it should save a tick of the handoff there, which was not measured.
- Two planted bugs were not caught at first. One had been planted only in half. For the other, no script reached the check, since a leader that restarts with its lock never executes the block again. There is one now.
