# Why floods got leaders replaced, and a share of the link

**The problem.** [The second attack](second-attack.md) left two things open. One agency's floods got honest leaders replaced, for no known reason. And it could draw more than a link of 1 Gbit/s carries.

**How we measured.** As there, with 4 regions and 60,000 entities, but in a release build, and with the attackers held to three cores of an 8-core virtual machine and the honest servers
to the other five. Each honest server logged every turn of its loop that took over 3 ms, with the wall time, CPU time and page faults of each phase, and the time in writes and syncs.
The floods came every 10 ms, or every 170 ms, or every 100 ms just before a proposal was due. Each run lasted 10 s.

**The cause: a flood's first moments touch much fresh memory, with no vote in between.** In a typical case the leader spent 45 ms handling one poll's frames, and 23 ms sending the answers.
All of it was CPU time, with 24 page faults and no sync. Each fault was of a huge page of 2 MB, and took from 1 to 8 ms. These machines' host seems to supply memory only when it is first touched.
The rate limits let an agency have some 9 MB of chunks at once, and each is copied several times on its way out, so the server grew by 30 to 50 MB. Asking for chunks, with no other flood, replaced a leader in both of two runs.

| what was tried | honest leaders replaced, f = 1 | at f = 2, by two agencies |
| --- | --- | --- |
| nothing | 16 in 17 runs | 6 in 5 |
| no huge pages | 0 in 8 | |
| a share of the link, and slices of 1 ms: one for every sender in each step, and no limit after 50 ms of waiting | 4 in 12 | 8 in 5 |
| one sender's slice in each step, only in steps with no vote to send, and no limit after 250 ms | 0 in 5 | 2 in 5 |
| that, with no huge pages | | 3 in 5 |
| **that, with huge pages, and a sender is not read while it has frames waiting** | **0 in 5** | **0 in 10** |

With floods on every server, the p99 tick lag fell from between 41 and 115 ms to between 20 and 44. [`limits.md`](../docs/limits.md) has the rest, and what is still possible.

**Wrong guesses.**

- *The debug build, or sharing cores with the attacker.* In release builds, 2 leaders were replaced in 4 runs on shared cores, and 3 in 4 on separate ones.
- *The disk.* The stalls that replaced a leader had no sync in them, or one of a millisecond.
- *Huge pages.* Turning them off looked like the whole cure. But a small page took about 20 µs, which is about as much for each megabyte, and one junk message then took 35 ms. They save 7% of the CPU ([`allocator.md`](allocator.md)), so they stayed, until later figures turned them off.
- *That a queue is harmless.* Frames that waited for a slice were fresh memory too: at f = 2 the server grew to 156 MB. Left in the sockets, they cost nothing, and it grew to 97.

**The share of the link** is a second token bucket, of bytes, for an agency's servers and for its clients.

- A request for a chunk waits for it, since a downloader doubles its pause after each request that is lost. Other requests are dropped, as before.
- One waiting chunk is sent in each step that has no vote to send, and the agencies take turns. At first they were sent only when no sender had events waiting, and to the first agency that could pay. Either let one agency stop the downloads of others: 19 of 60 chunks came (`tests/hostile/waiting_chunks.rs`).
- Chunks and old history stop when half of the burst is left, so they do not starve the same agency's small questions or its fail-overs.
- Blocks that were committed after a subscription began never count. Otherwise a subscriber that fell behind a region busier than the share could never catch up.

**What it costs honest servers.** Nothing that we could see. `blackout.toml` met all its bounds on one 8-core machine. The others ran with their 40 servers on four such machines and
their clients on a fifth. There the same kinds of bound were missed before the change as after it, and every promise held. These are single runs, or two:

| ms | bound | before | after |
| --- | --- | --- | --- |
| split: healed after the first, and the second | 2,000 | 370, **2,215** | 340, **2,064** |
| stampede: p99 handoff | 500 | 234 | 187 |
| stampede: bystanders' p99 lag, in each fault | 50 | **104**, 21, 24 | **86**, **65**, 18 |
| rogue-agency: longest stall under `replay` | 500 | **816**, **910** | **864**, **707** |

**Measuring what had only been read** found one hole and one false statement.

- At f = 3, three agencies could use up the rate at which honest servers forward commands. A censoring leader is replaced after 2 ticks, but with their help it was still there after 200.
  Each agency had half of the rate. It now has one part in f+1, and the censor lasts 2 ticks again.
- A vehicle full of large riders cannot fill a batch, as we had written that it could.

## What the attacks cost on real processes

The two tables below were recorded at `ad500a6` and `8c58803`, before the present traffic control.

With all its floods at once, this is what it took from the worst honest `baton serve` of 4 replicas, in runs of 10 s with a release build.
`floods.md` says how. The lag is that of the regions with honest leaders.

| attack | runs | % of a core | peak RSS, MB | sent to it, MB/s | p99 tick lag, ms | worst, ms | honest leaders replaced |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all floods, on one server | 5 | 28 to 35 | 72 | 32 to 57 | 4 to 10 | 55 | 0 |
| all floods, on every server | 5 | 29 to 39 | 68 | 27 to 50 | 20 to 44 | 158 | 0 |
| two agencies' floods on one server, at f = 2 | 10 | 58 to 77 | 97 | 39 to 73 to each | 11 to 42 | 57 | 0 |

The next table is older still, from before there were turns and a limit in bytes. Asking for checkpoints from a server and from clients at once drew 164 MB/s without that limit, and 27 with it.
It is what attacks with one agency's keys took from the worst honest `baton serve`, in 10 s on an 8-core virtual machine with an
optimised debug build. `second-attack.md` says how. CPU figures differ up to twofold between machines.

| attack | replicas | % of a core | peak RSS, MB | disk, MB/s | sent to it, MB/s | p99 tick lag, ms |
| --- | --- | --- | --- | --- | --- | --- |
| none | 4 | 4 | 30 | 0.4 | 0 | 1 |
| its server sends junk that is slow to decode | 4 | 22 | 46 | 0.5 | 0 | 1 |
| its server asks for checkpoints | 4 | 16 | 38 | 0.4 | 50 | 1 |
| its clients ask for checkpoints | 4 | 24 | 48 | 0.4 | 115 | 1 |
| none | 64 | 9 | 40 | 6.4 | 3 | 3 |
| its clients ask for the status | 64 | 18 | 44 | 6.4 | 30 | 3 |
| its clients keep every mempool filling with long commands | 64 | 19 | 108 | 20.2 | 7 | 4 |
| it gives long commands to a leader alone | 64 | 11 | 56 | 13.2 | 5 | 3 |
| it gives commands to all but the leader | 64 | 15 | 106 | 12.0 | 2 | 3 |
| **all at once, on every server** | 64 | 50 | 90 | **39.1** | 69 | 55 |

Floods of bytes, connections and handshakes took up to 17% of a core and 105 MB from a process that had only the transport in it
(`transport-rate-limits.md`).

- **It can delay a vote by one message at a time.** A turn ends only between messages, and the worst junk that we made takes 3 ms to decode and 7 MB of memory. A packed frame of empty items may take about 12 ms, and its sender pays for all of that.
  On virtual machines whose host supplies memory when it is first touched, that one message took up to 37 ms. A leader's credit is 30 ms, so on such a
  machine a flood may still get one replaced, though none was in the 20 runs above.
- **It can draw all of the link that others leave.** Subscribers' new blocks and what a server needs in order to vote are limited only by the CPU that they take, and by
  the pacer, which gives each agency its turn when the link is full. Thirty subscribers to a region with blocks of 200 KB were sent 120 MB/s
  (`server/tests/hostile/link_share.rs`).
- Its replica can slow a client by sending it huge frames, since a client does not limit what it reads. Frames of 60 MiB took a whole core and 127 MB
  from a client of four regions, and raised its p99 tick lag from 1 ms to 232 and 254 ms, in two runs.

The next three were measured on real nodes in made-up time (`server/tests/hostile/measured.rs`).

- Its leader can hold every command back for one tick. One that held them for two was replaced.
- When its mates are overloaded, by its own flood or otherwise, the lead goes round, and its server gets turns. One that proposed 20 to 330 ms late led for at most 34 ticks of 200,
  where every server read its sockets only every 70 to 170 ms.
- Commands that it gives to an honest leader alone must be asked for, which adds a round trip to one block. The leader then sends the agency's short lists unasked for 30 s. With some in every tick, the worst tick lag rose from
  15 to 35 ms at a round trip of 30 ms, and from 35 to 115 ms at 70 ms. The leader was not replaced.
