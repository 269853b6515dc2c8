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

## The limits at format 10

The figures from real processes were measured before `b7cb232`, and so before [most of the fixes](cost-of-the-fixes.md). Those from `measured.rs` are checked in every run of the tests.

### What one agency can still do

But for the [known issues](../docs/known-issues.md), no attack that we know of breaks P1 to P6, or stops a group. An agency can still cost time and space, and can make ticks late.

#### By what it sends

Each server gives each agency [shares](traffic.md#shares-and-turns), and work beyond them waits. These are set, in estimated work:

| for one agency | % of a core | memory |
| --- | --- | --- |
| reading its servers' and clients' bytes, and handshakes (`transport/src/bounds.rs`) | 14 | 104 MiB of queues and unfinished frames, and what one poll has read |
| reading and answering its servers ([`traffic.md`](traffic.md)) | 44 at f = 1 | for each replica, as [`liveness.md`](rate-limits.md#memory-is-bounded) says |
| its clients' questions and ticks | 30 | |
| its clients' commands | 4 | 2 MiB for each replica, and 16 MiB for later ticks |

A seat of [the clock's council](../docs/clock.md#how-it-works) also has a link to every (3f+1)th server, and gives each a thousandth of a core. That adds at most a fifth of a core for an agency with 200 servers, by arithmetic.

Checkpoints, old blocks, statuses and entities' whereabouts also have a limit in bytes: 15 MB/s for an agency's servers and
10 MB/s for its clients (`server/src/tuning.rs`). Together that is a fifth of 1 Gbit/s.

The two tables below were recorded at `ad500a6` and `8c58803`, before the present [traffic control](traffic.md).

With all its floods at once, this is what it took from the worst honest `baton serve` of 4 replicas, in runs of 10 s with a release build.
[`floods.md`](floods.md) says how. The lag is that of the regions with honest leaders.

| attack | runs | % of a core | peak RSS, MB | sent to it, MB/s | p99 tick lag, ms | worst, ms | honest leaders replaced |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all floods, on one server | 5 | 28 to 35 | 72 | 32 to 57 | 4 to 10 | 55 | 0 |
| all floods, on every server | 5 | 29 to 39 | 68 | 27 to 50 | 20 to 44 | 158 | 0 |
| two agencies' floods on one server, at f = 2 | 10 | 58 to 77 | 97 | 39 to 73 to each | 11 to 42 | 57 | 0 |

The next table is older still, from before there were turns and a limit in bytes. Asking for checkpoints from a server and from clients at once drew 164 MB/s without that limit, and 27 with it.
It is what attacks with one agency's keys took from the worst honest `baton serve`, in 10 s on an 8-core virtual machine with an
optimised debug build. [`second-attack.md`](second-attack.md) says how. CPU figures differ up to twofold between machines.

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
([`transport-rate-limits.md`](transport-rate-limits.md)).

- **It can delay a vote by one message at a time.** A turn ends only between messages, and the worst junk that we made takes 3 ms to decode and 7 MB of memory. A packed frame of empty items may take about 12 ms, and its sender pays for all of that.
  On virtual machines whose host supplies memory when it is first touched, that one message took up to 37 ms. A leader's credit is 30 ms, so on such a
  machine a flood may still get one replaced, though none was in the 20 runs above.
- **Long commands that are given to a leader alone** hold its block up while it sends them to every mate: 0.4 s for one list on a link of 16 Mbit/s. The agency's long lists then rest for about 4f times as long. The leader may hand over.
- **It can draw all of the link that others leave.** Subscribers' new blocks and what a server needs in order to vote are limited only by the CPU that they take, and by
  [the pacer](traffic.md#the-pacer), which gives each agency its turn when the link is full. Thirty subscribers to a region with blocks of 200 KB were sent 120 MB/s
  (`server/tests/hostile/link_share.rs`).
- **The shares add up to most of a core**, and one thread does all that work. With f of 2 or more, several agencies together can slow its ticks.

#### By what its entities do

- **It can spend its [quotas](../docs/limits.md#quotas) in every region, and its allowance in every patch.** That is 0.4 MB/s of work for each replica of a server, and 6.3 MB/s for each
  of the server's patches. A server has one patch if the world's servers make whole groups, and otherwise up to 3f+1. Under the lie `bloat`, the worst honest server of `siege.toml`, with
  8 replicas, wrote 8.2 MB/s and took 0.26 cores and 144 MB. On links of 100 Mbit/s the world kept up, but the p99 handoff reached 0.5 s ([`lending.md`](lending.md)).

  A patient agency first fills a region to its quotas. That costs each replica of it this much, if it gets the whole allowance (`cargo run -p baton-region --example greed`,
  on a loaded machine; the bytes are before packing):

  | | events and inputs, MB/s | checkpoints, MB/s | cores | memory, MB |
  | --- | --- | --- | --- | --- |
  | for the 15 s in which it spends what it has saved | 26 | | 1.0 | 130 |
  | for ever | 5.2 | 1.5 | 0.17 | 241 |

- **Savings are each region's own, so it can cause a stampede in every region at once**, after minutes of saving. A server with 20 replicas would fall behind while that lasts,
  and so would a link of 100 Mbit/s. A world that expects no stampede should lower `motion_bytes_per_tick`.
- **An honest agency is held back too** if it needs more than `patch_bytes_per_s` for long, even on servers that could carry more. It is [told](../docs/operating.md#a-throttled-agency), and the others can raise its quota.

#### As a leader or a client's replica

- Its leader can always propose late by 10 ms and a quarter of a round trip, and hold back votes or inputs so that ticks are committed as late as [the usual lag](accounts.md#accounts).
- Its leader can hold up four heights before it is replaced, each for [under a second](accounts.md#handing-over) in a group of four, and up to 5.8 s in the largest.
- Its replica can be up to 20 ms late to a client for ever. That is the margin that is set ([`client.md`](client.md)).
- Its replica can slow a client by sending it huge frames, since a client does not limit what it reads. Frames of 60 MiB took a whole core and 127 MB
  from a client of four regions, and raised its p99 tick lag from 1 ms to 232 and 254 ms, in two runs.

The next three were measured on real nodes in made-up time (`server/tests/hostile/measured.rs`).

- Its leader can hold every command back for one tick. One that held them for two was replaced.
- When its mates are overloaded, by its own flood or otherwise, the lead goes round, and its server gets turns. One that proposed 20 to 330 ms late led for at most 34 ticks of 200,
  where every server read its sockets only every 70 to 170 ms.
- Commands that it gives to an honest leader alone must be asked for, which adds a round trip to one block. The leader then sends the agency's short lists unasked for 30 s. With some in every tick, the worst tick lag rose from
  15 to 34 ms at a round trip of 30 ms, and from 85 to between 117 and 162 ms at 70 ms, by when the first came (35 to 115 with `--one-vote`). The leader was not replaced.

#### At borders and in vehicles

- **A region does not choose what its neighbours send it,** so it can be made to take in their motion budgets as well as its own, and the allowance of each patch that it touches.
  Four neighbours that were full of the agency's entities sent one region 16 MB/s in the 10 s in which they spent their savings, which took 0.05 cores at most to execute
  (`cargo run -p baton-region --example influx`).

- **Its entities can take half of a border's room:** 4 of 8 open releases, and 4,096 of a batch's 8,192 (`region/tests/region/quotas.rs`). Vehicles with 128 riders of 4 KB each
  take no more. One of them got into a batch under the default quotas, and two with none, and another agency's entity crossed in the same tick (`region/tests/region/riders.rs`).
- **Once a vehicle has invited it,** its people can fill all 128 seats and grow, so that one crossing costs the vehicle's agency 3.1 MB of its motion budget. That lasts until the host [sets them down](../docs/mutual-aid.md#guests) (the same file).
  As guests they can also take their agency beyond its quotas in a region, by as much as their host has spare there.

### What more than f colluders can do to their neighbours

More than f colluders can fork their own region. They can move a pause, or have an outage played, by [up to a lease](../docs/clock.md#how-it-works), and harm a sound neighbour in two more ways:

- They can send it entities that they have made up, in any agency's name, as far as that agency's quotas, or as guests as far again as another's. The agency must retire them. One that has a real entity's id keeps that entity out of the region,
  or [set aside](../lab/spec/region.md#2-batches) in it, until a second after it has left or been retired. Checkpoints and branches keep it, and all listings and the map show it.
  A search for an id that is live in two regions fails, and names both. So does a command whose own search sees both. To retire a forgery, name it as a snapshot shows it: `baton send retire ID --in REGION --tick TICK --hops HOPS`. That takes the entity that was live there then, or none.
  A command's answer says in which region it took effect. A client that has seen the entity follows it by certified releases, and asks its last region first. One that has only the id, or finds that region silent,
  may reach the forgery or be told that it was retired. [Nothing can prevent that](bugs/A21-an-id-that-two-entities-have.md#a-second-readers-verdict-in-format-9), since colluders who once held the entity can release it twice.
  A forgery in a region for which the entity is bound can be reached too, if it arrives just then or the entity keeps crossing.
  A command takes effect on one of the two at most, unless it was under way in format 8 and is no retirement.
- They can cost it its leaders, by showing its replicas different streams. It ticks on, since each replica follows the stream of whoever proposes. It severs the border
  only if it sees two certified headers for one tick or height, and they can avoid showing it those.

### Retired keys

Once a group has been changed twice, its retired keys may be a quorum, and can play a world in which nothing changed. No protocol can tell that from the true one
without [knowledge from elsewhere](bugs/M36-reader-without-amendments.md). So whoever has those keys can mislead a reader that has not heard of both changes:

- a client, or a server with an empty disk, until it reaches one honest server. A new client asks its own regions' servers, and the council's too unless those show a fresh entry of the clock;
- whoever reads another's recording with a folder that lacks those amendments.

Every client saves the amendments that it hears of beside the world file, so it is at risk only from those made while it was away. Copy the folder `amendments` with the
world file, and run `baton amend status` before you read another's recording. The services of the gateway and the recorder keep theirs in their own folders under `/var/lib`.

### Operating

#### Halts and disks

- With [`--one-vote`](one-vote.md), if a leader of four proposes two blocks just as a mate's disk is lost or doubted, which is two faults, the group stays halted even once the liar is mended. `baton trust-disk` on that mate ends it.
- **A halted region makes its servers keep more log.** All of a server's regions share one log. Whatever [its budget](../docs/operating.md#a-recorder-that-is-behind), it holds the last two or three minutes, and during a halt
  four (`keep_ticks` and two checkpoint intervals). When the log has outgrown both, the server writes the halted region's last blocks to the log again, so that it can delete
  the older part. These times count only while the server runs, and add up over its restarts.
- **A server with a new disk gets the recent history late.** It first catches up and votes, and then slowly fetches the last `keep_ticks` of blocks, which clients may ask for.
  It says `restoring` until it has them. Wait for that before the next disk, since nothing can bring back ticks whose every copy is wiped.
- **An old disk that nothing can expose is one of the f faults,** until it has rejoined. That is a snapshot which includes [the counter](../docs/operating.md#the-counter): of a machine's memory and any second store, or, after a reboot,
  of a stopped server together with the other volume that has its `--counter` folder, or whose later runs have not written to that folder. If the whole counter is lost, so is a snapshot from between `init-disks` or `trust-disk` and the next start.
  So is each doubtful old disk of a group beyond the first.
- **A power cut while a mate is dead, or has an empty or old disk, [needs the operators](../docs/operating.md#after-a-power-cut),** unless the servers have a second store. So does a clean reboot, unless `--counter` is on another volume than the data.
- **A checkpoint that a mate or a client fetches is kept for longer,** with its region's later blocks: by at most six seconds for each MB of it. An honest one that fetches less than some 10 MB adds nothing to the usual time.
  A liar can claim the same, for f+2 checkpoints of each region that it shares, and so can each agency's clients in any region. A mate or a client with less than 4 Mbit/s to spare may never get a large one.
- **A disk that is too slow for the checkpoints leaves some out.** At most four of a region wait in memory. The server keeps the older checkpoint and more log instead, so a start takes longer.
- **Events, blocks and checkpoints that rot on a disk are noticed when they are read,** or at the next start. The server then warns, and fetches those of the last `keep_ticks` from its mates. It also fetches any events
  that a power loss took, if it cannot make them again from its log. Until then clients get those blocks from its mates. If no mate has them either, no older block is fetched for that region until they have aged out.
  So that rot is found unasked, a server reads its history through at about 1 MB/s, and rests for ten minutes before each pass.
- **A server that starts while a mate is down votes 0.8 s later.** It waits that long for the mate, which may know that its disk is old.

#### Connections

- **While connections flood in,** a server mostly hears only diallers with a member's [knock](../docs/design/glossary.md), so one with a wrong key or world is not told why it fails.
  A member's new connection waits for up to a second, or for some seconds if another member is the flooder. Links that are already up are not affected ([A23](bugs/A23-a-flood-that-cannot-be-filtered.md)).
- **A route that becomes longer is taken for a full link at first.** If the one-way delay rises by more than 40 ms, [the pacer](traffic.md#the-pacer) all but stops bulk
  until the delay has stayed within 20 ms for a second. A smaller rise slows only the larger flows, but for 10 to 20 s, and so does any rise on a path with more jitter than that.
  Votes are not paced, but batches, forwarded commands and answers wait, and so may crossings and the blocks that need them.
- **A server needs many open files.** Each agency's clients may hold 256 links and 256 handshakes, and strangers 512 connections. So allow 512 open files for each agency, and
  2,000 more for strangers, other servers and the disk. A server that had 26 open had 908 when one agency kept 300 clients connected,
  and opened half-finished handshakes and silent connections as well. The limits allow that attack about 1,050.
  With fewer, a server keeps what its disk and its peers need, and whoever holds the most of the rest loses a connection for each new one.
- **Connections that have shown a token** may hold half of a gateway's files, or a little more if they command or control. Further ones are served, but may be closed as strangers' are.
- **A metrics port has no password,** and serves 16 slow callers at a time.
- **A gateway's tokens belong to roles, not to people**, and last until they are replaced.
- **Evidence against a server never expires**, so its alert keeps firing.

#### Load

- **A client that reads a stampede over a full link falls behind in that region,** by 2 s in `overrun.toml`, and its other regions' p99 lag was about 200 ms.
  A router with less than about 40 ms of buffer may then drop votes, which costs honest leaders their seats ([`heavy-frames.md`](heavy-frames.md)).
- **An overloaded world slows down and holds crossings.** The lead is [handed on](accounts.md#handing-over) about every twenty heights. Groups measure how long messages wait
  in queues, and lengthen their timeouts to match. While the overload lasts, replacing a silent leader takes up to 5 s, and each of up to five pauses of a server, of over 0.3 s, starts that time afresh.
- **A client is one thread, and reads every event of the regions that it commands in.** It has kept up with 520,000 crossings a second. At some higher rate, or on a machine that is short of CPU,
  it falls behind. It then sends commands for fast entities to regions that they have already left, until it has caught up. It also takes its replica to be late, and tries others, which does not help.
- **One agency's commands have limits besides its quotas.** A block holds at most 64 lists of them. A server checks at most 1,000 of that agency's signatures a second, and proposes at most
  5 MB a second of its commands. Of those that a mate asks for and then does not vote on in time, it proposes at most 0.5 MB a second in groups of four, besides 0.4 that each mate may forward. Commands over a limit wait, or are sent again. In made-up time, with its quotas lifted, one region answered 858 lists a second that were signed singly,
  1,280 that were signed together, and 100 of 50 KB (`server/tests/hostile/measured.rs`).
- **A command waits for the region that has its copy.** If a region halts or is cut off in the moment between taking a copy and showing the entity's release, that command waits for it, though the entity is elsewhere.
  So does one whose copy was waiting there for an entity that kept crossing.
  A gateway calls it `unknown` after its timeout, and then lets later commands pass. If the client cannot read the region again within `keep_ticks`, the outcome stays unknown.
- **A client cannot use all of its agency's quota of commands.** When an entity crosses a border, a command that is on its way reaches the old region and must be sent again, and both copies count
  against a quota. A client also has at most twelve lists, and a quarter of `mempool_bytes`, unanswered in one region. So it sends no more than about 10,000 commands to one region in a round trip.
- **The whole exercise, 40 million entities, does not fit on one 32-core machine** with its clients and audit. It fell far behind, and did not recover while the load lasted.
