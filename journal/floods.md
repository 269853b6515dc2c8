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
