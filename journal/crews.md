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
