# One chain for each crew

## The problem

An empty world cost half as much CPU as a full one, because some twenty regions on the same four servers each ran their own voter, timers and leader's watch.
Groups of seven took 17 cores on `field-f2.toml`. The aim was half of the cores and 20 MB/s.

## Options

| design | verdict |
| --- | --- |
| Nest each region's own precommit under one signature | Not built. Seals of different heights of the crew can combine once a region may sit out, or with one voting step. |
| A crew header with its own heights, and the tips of all present and former members. Regions join, leave and sit out, and each names its next chain in its header | The first plan. It needs a new header, fences that pass between chains, and a charge for sitting out. |
| A flag in each header: "my crew decides my next block" | Dropped on paper. One region can set it while a sibling's lock from format 8 adopts an amendment, and then each waits for the other. |
| **The edition says who shares a chain. Every block has a part for each, and votes go on in the anchor's name** | Built. No header changes, a solo chain is the old one byte for byte, and the log's records, fences and catching up stay by region. |

Siblings must have had the same seats in *every* edition. With "the same seats now", a crew that gains a region would stand still while that region waits for its newcomer.
So chains only split. The one merge, after an upgrade, is an amendment, and so cannot contradict a lock of format 8. A tick in the founding record could have.
The price is that a moved region stays solo.

The outline is one message. One for each part would have kept the old limits on size, but needs a path in each and a step to gather them. Instead an input's least weight grows with the number of parts.

## What went wrong

- **A server that was behind never caught up** at ten times the speed with 48 regions. Its lag went 299, 397, 486 ticks. Solo regions stop fetching one by one, but siblings all fetch until all are level,
  and each block read unpacked its whole flush's certificates. Mates now serve siblings height by height, and keep the last flushes unpacked.
- **Bystanders waited for a stampede's batches.** See the table. Long batches now wait for 2f holders.
- A second reader found L400 to L407, which are in [the bugs](bugs/README.md).
- We guessed that half of the CPU would go. After the change, voting is about a twentieth of a server's profile, yet the whole fell by only a fifth. The rest is paid for each input, wake and cold cache line.

## Figures

**The aim was missed.** Groups of four take 0.75 to 0.80 of the release's cores and 0.8 of its bytes. Groups of seven take 0.54 and 0.51. `field-stampede.toml` is slower than in the release.

### Method

Each row is one `baton-lab run scenarios/NAME.toml --report r.json`, on 32 cores (AMD EPYC) that ran nothing else. The release, `89dbdb8d`, ran first, in turn with the other commit.
Both were built with `--release`, thin LTO and 16 codegen units. A length after a name was set with `--set duration_s=N`, and the whole scenario takes 60 s. Times are p50/p99 in ms. Cores and memory are those of all servers.
Every run in the next two sections passed its audit and exited with 0, and none is left out. The release cannot play `one-border`, `starved` or `field-feeds`.

### Calm worlds: three runs each

| scenario | commit | cores | MB/s | memory, MB | handoff | transfer | command | leader changes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| field, 25 s | `89dbdb8d` | 7.89 | 33.7 | 2,440 | 90/96 | 140/146 | 142/174 | 0 |
| | | 7.52 | 33.2 | 2,432 | 90/99 | 140/149 | 143/175 | 0 |
| | | 7.61 | 33.5 | 2,447 | 90/98 | 140/148 | 142/173 | 10 |
| | `a5463298` | 6.08 | 27.2 | 2,441 | 40/95 | 90/145 | 148/183 | 0 |
| | | 6.04 | 27.0 | 2,439 | 40/93 | 90/143 | 147/183 | 0 |
| | | 6.22 | 27.2 | 2,448 | 40/94 | 90/144 | 147/187 | 0 |
| evacuation, 25 s | `89dbdb8d` | 7.21 | 33.5 | 2,398 | 5.0/9.6 | 55/60 | 51/78 | 0 |
| | | 7.26 | 33.3 | 2,401 | 5.2/9.7 | 55/60 | 52/79 | 0 |
| | | 7.58 | 33.6 | 2,405 | 5.3/9.5 | 55/60 | 52/79 | 0 |
| | `a5463298` | 5.34 | 26.8 | 2,396 | 4.4/8.7 | 54/59 | 52/78 | 0 |
| | | 5.65 | 26.7 | 2,402 | 4.4/8.7 | 54/59 | 53/79 | 0 |
| | | 5.64 | 26.9 | 2,405 | 4.4/9.3 | 54/59 | 53/81 | 0 |
| field-f2, 12 s | `89dbdb8d` | 17.24 | 89.0 | 3,766 | 285/541 | 335/591 | 292/504 | 51 |
| | | 17.18 | 87.7 | 3,757 | 291/542 | 341/592 | 292/514 | 50 |
| | | 17.35 | 86.2 | 3,764 | 308/559 | 358/609 | 303/525 | 5 |
| | `a5463298` | 9.37 | 44.6 | 3,662 | 53/151 | 103/201 | 161/205 | 0 |
| | | 9.31 | 44.4 | 3,656 | 53/151 | 103/201 | 161/206 | 0 |
| | | 9.32 | 44.3 | 3,658 | 52/150 | 102/200 | 163/209 | 0 |

Half of `field`'s bytes now go to clients. These are medians in MB/s, of the release and then of `a5463298`.

| scenario | between servers | to clients | from clients |
| --- | --- | --- | --- |
| field | 14.9, 11.5 | 14.9, 13.6 | 3.7, 2.0 |
| evacuation | 15.0, 11.1 | 14.9, 13.6 | 3.7, 2.0 |
| field-f2 | 59.0, 26.0 | 23.9, 15.4 | 4.7, 3.0 |

### Stampedes, faults and feeds: single runs

"Bystanders" is their tick lag during the stampede.

| scenario | commit | cores | MB/s | memory, MB | handoff | transfer | command | stampede's handoff | bystanders | leader changes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| overrun | `89dbdb8d` | 10.1 | 55.4 | 3,281 | 98/15,943 | 148/15,943 | 161/244 | 8,295/16,249 | 54/186 | 4 |
| | `628a6ef4` | 7.0 | 46.7 | 3,212 | 63/9,667 | 113/9,667 | 166/253 | 5,422/9,993 | 64/195 | 0 |
| field-siege | `89dbdb8d` | 1.89 | 14.8 | 767 | 87/139 | 137/189 | 134/182 | | | 8 |
| | `628a6ef4` | 1.58 | 13.2 | 777 | 37/148 | 87/198 | 136/218 | | | 1 |
| field-stampede | `89dbdb8d` | 9.3 | 44.4 | 3,460 | 156/353 | 206/403 | 144/188 | 159/354 | 48/132 | 62 |
| | `628a6ef4` | 7.9 | 38.5 | 3,390 | 160/581 | 210/631 | 152/232 | 172/631 | 53/245 | 3 |
| one-border | `628a6ef4` | 9.0 | 49.3 | 4,082 | 3,614/7,218 | 3,614/7,218 | 149/277 | 4,863/7,235 | 82/226 | 0 |
| [field-feeds](reports.md), 25 s | `628a6ef4` | 7.46 | 37.8 | 2,715 | 39/100 | 89/149 | 153/205 | | | 1 |
| starved | `a5463298` | 5.97 | 31.7 | 3,937 | 799/16,239 | 845/16,239 | 311/10,188 | 14,892/16,285 | 264/2,065 | 3 |

### Earlier single runs

`8f1dcfa9` had crews and prefetching, but no waiting for holders, batched signatures or seal for each crew.

| scenario | figure | `89dbdb8d` | `8f1dcfa9` |
| --- | --- | --- | --- |
| field, 12 s | cores; MB/s; memory, MB | 7.64; 33.3; 2,292 | 6.18; 28.7; 2,366 |
| | handoff; transfer | 90/99; 140/149 | 40/94; 90/144 |
| field-f2, 8 s | cores; MB/s | 17.19; 86.8 | 9.72; 46.2 |
| | handoff; transfer | 287/526; 337/576 | 54/154; 104/204 |
| field-stampede | p99 of the stampede; of bystanders | 342; 171 | 301; 169 |
| overrun | p99 of the stampede; of bystanders | 16,467; 157 | 11,204; 664 |
| starved (exit 0) | first fault: handoff p99 | | 1,169 |
| | second fault: stall; healing | | 9,350; 1,643 |
| | third fault: stall; healing | | 2,611; 9,406 |
| | bystanders' p99 | | 1,599 |

From `8f1dcfa9` to `628a6ef4`, the bystanders' p99 in `overrun` fell from 664 to 195. In `field-stampede` it rose from 169 to 245, and the stampede's own rose from 301 to 631.
The guess was that waiting for holders explains both. In `field-stampede` it does not seem to, and the cause of that rise is not known.
These are four pairs of runs without it (`0221d13c`) and with it (`f426a146`). In the last two, the virtual machine waited 204 to 373 s for its cores, against under 4 s in the first two.

| pair | handoff p99 | transfer p99 | bystanders' tick lag, p99 | longest stall | leader changes |
| --- | --- | --- | --- | --- | --- |
| 1 | 565, 465 | 582, 512 | 347, 295 | 395, 285 | 3, 3 |
| 2 | 523, 393 | 549, 430 | 223, 246 | 421, 226 | 3, 3 |
| 3 | 10,550, 10,322 | 10,524, 10,292 | 611, 512 | 576, 1,017 | 3, 9 |
| 4 | 4,286, 3,125 | 4,279, 3,116 | 573, 478 | 647, 512 | 7, 3 |

### The bounds

| aim | runs | verdict |
| --- | --- | --- |
| field and evacuation: half of the release's cores | 3 | **Missed:** 0.80 and 0.75. `field`'s 6.1 cores are three times its roofline of about 2. |
| field and evacuation: 20 MB/s | 3 | **Missed:** 27.1 and 26.8. |
| field and evacuation: no more memory | 3 | Met within the spread of the runs: each median is 1 MB higher. |
| field-f2: cost | 3 | **Missed:** 9.3 cores against 7.5, and 44.4 MB/s against 40. |
| field-f2: p99 | 3 | **Missed:** handoff 151 against 110, transfer 201 against 160, command 206 against 200. |
| field-f2: handoffs a second, leader changes, nothing lost or left open | 3 | Met. |
| starved, 0.15 cores a server | 1 | **Missed:** handoff p99 960 against 200. |
| starved, 0.04 cores | 1 | Stall **missed:** 6,948 against 3,000. Healing met: 1,614 against 3,000. |
| starved, 0.15 cores in a stampede | 1 | Stall met: 2,942 against 3,000. Healing **missed:** 10,293 against 10,000. Bystanders' p99 **missed:** 2,065 against 1,000. |
| starved: every crossing done, nothing lost or left open | 1 | Met. |
| starved: no link closed for being busy | | Not measured. |
| field-stampede: bystanders' p99 | 1 | **Missed:** 245 against 150. The release had 132, and 171 earlier. |
| field-siege: all its bounds | 1 | Met. The four stalls were 284, 101, 270 and 149 against 500. |
| overrun: bystanders' p99 | 1 | Met: 195 against 300. So were its other bounds. |
| one-border: 120,000 crossings a second, with a p99 under 500 | 1 | **Missed:** the whole world peaked at 107,836 a second, and the stampede's p99 was 7,235. Bystanders had 226 against 150. |

The scenarios' other bounds were met, except these. The shortened runs also check fewer ticks than `field` and `evacuation` ask.

- `field`, in all three runs: the p99 of handoffs (bound 55), transfers (105) and commands (155). The handoffs' p99.9 was 111 to 137 (110), the tick lag's p99 51 to 52 (50), and the busiest agency took 21 to 25 Mbit/s (18).
  Its commands' p99 is about 10 ms worse than the release's.
- `evacuation`, in one run: the commands' p99, at 81 (80).
- `field-stampede`: the stampede's p50 (110) and p99 (220), as in the release. The stall under a censor was 490 (400), where the release had 210.

## The rules at format 10

The 3f+1 servers of a patch are its **crew**. They vote once for all of its regions, which so share a **chain** and are each other's **siblings**.
Each region still has its own headers, checkpoints and certificates, so a handoff has two certificates, and a client reads only the regions that it wants.
Paths begin in [`crates/`](../crates).

### One block, many parts

A block of the chain has one **part** for each sibling, which is that region's next block. No region may sit a block out, and parts that begin at one tick end at one tick.
Votes name the root of a Merkle tree over the parts' headers. They bear the id and the height of the lowest region, the **anchor**.

```text
certificate of region 7 = its header + the path to the root + the anchor and its height + 2f+1 seals
```

The root of a tree with one leaf is that leaf. So a region with no sibling, a **solo** chain, votes and is certified exactly as in format 8.

| once for a chain (`group/src/crew/`) | once for a region (`group/src/replica/`) |
| --- | --- |
| the leader, its watch and the timetable | the state, and its checkpoints |
| Tendermint, and the logged votes | the mempool, and the check for censorship |
| the seals, on each link and in each flush of the log | its part of a lock, and catching up |

A server commits each part as soon as it has that part's inputs, and each replica catches up by itself. So some of its replicas may be ahead of others.
It votes only while they are **level**, because a block that was built on a stale part would fork that region (`group/src/patch/mod.rs`).

### Borders

- **Between siblings a batch needs no proof.** Each server takes it from its own replica. A block may consume what its parent made even before that is committed, since it commits only afterwards. So these handoffs take one tick.
- **Another crew gets one slice for each block** that has anything for it, with one certificate for all the borders (`group/src/courier/`).
  A stream with over 32 KB unacknowledged travels in slices of its own, so that it holds up no other.
- **Its leader gets each precommit too,** if the sender's mates are 16 ms or more apart. It puts the certificate together itself, which saves a hop.
  Each sender can have it hold one such *early slice*, of at most 48 KB. If seals are withheld or lost, the certificate still follows the commit.
- **A leader waits up to 10 ms for a certificate that is late** (`group/src/courier/arrivals.rs`), since its batches would otherwise lose a tick. After three such waits in vain it stops waiting for that one.
  So 10 ms is all that a slow, halted or lying neighbour can add to a tick.
- **A long batch from another crew waits until 2f mates hold it** (`group/src/mempool/holders.rs`). Its region ticks on meanwhile, and so do the siblings. A mate that forwards a batch gets it taken at once, so a liar cannot get a leader blamed for waiting. Those who hold it are sent only where it ends.

### Short of CPU

A crew that is behind puts all the ticks that are due in one block, so it pays for fewer heights. A block holds no more than its leader can execute in 300 ms, but may always hold 8 ticks (`group/src/stride.rs`).
[The journal](short-of-cpu.md) has the cost of a tick against lateness.

### Which regions are siblings

Those that have had the same servers in the same seats in every edition so far, up to 32 on a chain (`protocol/src/edition/siblings.rs`).
Siblings adopt an [amendment](amendments.md) in one block, once each one's newcomers are ready. If it gives them different seats, the chain splits there.
A world that is [upgraded](../docs/upgrading.md) from format 8 begins with solo chains, which its council joins by one amendment.

### The price

- A bad leader holds up all of a chain's regions until it is replaced, and a server that lacks one region's state votes for none of the siblings.
- One thread executes all the parts, so a hot region's work delays its siblings. They also wait for a long list of commands that only the leader was given.
- Chains that have split are not joined again. A region that moves to another crew's servers stays on a chain of its own, and costs more.

[The journal](crews.md) has the figures, and the designs that lost.
