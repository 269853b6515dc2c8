# Votes first, and nothing dropped

**The problem.** On twelve machines with 100 Mbit/s links the calm evacuation had a p99 handoff of 23 s and 428 leader changes, because votes waited
behind bulk in the agencies' routers. And 45 mechanisms limited, queued or retried, many of them patches on another's dropping. Dropping had made two bugs:
one valid head cost its sender its votes, and an `Unsubscribe` was lost for good. [`docs/traffic.md`](traffic.md) describes what was built.

## The designs that lost before Baton was touched

These were measured in a program of its own, with real TCP, 100 Mbit/s, a 250 ms buffer, and bulk offered at 1.5 times the link. Unloaded, a vote took 18 ms.

| | votes' p50/p99, ms | p99 with a full downlink | bulk's share of the link |
| --- | --- | --- | --- |
| one connection | seconds | seconds | displaces votes |
| lanes in one connection | 341/668 | 625 | 95% |
| two connections | 252/491 | 543 | 96% |
| two connections, BBR | 98/102; seconds with a 20 ms buffer | 103 | 97% |
| QUIC streams, at two to three times the CPU | 244/278 | 289 | 97% |
| bulk paced to a declared link size | 18/20 | 529 | 88%, or 29% if one server is hot |
| **two connections, bulk paced by the votes' one-way delay** | **20/23** | **23** | **93%** |

## How Baton's pacer differs from that one

These were reasoned, and their alternatives were not built.

- **It tolerates bursts.** Baton's ordinary traffic comes once a tick, and by itself queues for up to 15 ms in the model of `transport/src/pace/tests.rs`. A target of 3 ms would
  pace it. So the target is higher for a flow that uses less, and a flow that has met no queue starts at 6 MB/s with 128 KB saved up.
- **There is one pace for all of a server's bulk,** beside one for each path. Clients send no stamps, so this is what paces them. It also gives an agency one turn however many
  connections it has, whatever it says about delay.
- **The receiver slows its reading, and does not clamp its window.** The transport already had a share for each agency, so this is only a higher price for a byte.
- **Nothing pauses for a late echo.** A server that is short of CPU is late with its echoes too, and would be taken for a full link. For the same reason a stamp's arrival is timed by the kernel.
  The price is a spike when a link shrinks.

## What we got wrong

All runs are single, on imitated links on one heavily loaded machine, in an optimised debug build. They show the direction and are not results.

1. **Old news hid the queue** (`3bc3cba`). Our own link's queue was the (f+1)th shortest over all paths, and a neighbour's path is stamped twice a second. In `overrun` a server
   sent 18 MB/s into a link of 12.5 and saw no queue. Now only mates count, and they are asked for a stamp for each 64 KiB that leaves. Dropped packets fell from 12,696 to 296,
   and leader changes from 23 to 6.
2. **The rate collapsed, and then overshot** (the same commit). While the queue was long the rate was cut to twice what had been used, again and again, and the brake let nothing be used. From its floor it then
   doubled in each round. In `brownout` one server's rate went from 0.2 to 83 MB/s in half a second. Our model had missed this, because news of its queue did not wait in the queue.
   Once it did, the model's p99 queue after a link shrinks tenfold was 230 ms. With one cut and slower growth it is 46.
3. **The rest made the queue overshoot.** Flows rest every 5 s so that the shortest delay can be seen. With a brake that only slows, the model's p99 queue for 1, 4 and 30 flows was 9, 13 and 42 ms.
   Freezing the rate after a rest was worse: 13 and 17 for the first two. Letting the brake also speed a flow up gave 8, 10 and 35, and a lower gain 7, 9 and 32.
4. **A payer in debt kept the server awake.** It was served as soon as it could pay for anything, which is at every step. The simulator's seeds 31, 310 and 1080119 failed as spinning. It now waits until it can pay for a whole turn.
5. **A limit in bytes cannot be a price in time.** To save a bucket, we priced a download's bytes so that the share of CPU came to 10 MB/s. But then the burst was one chunk, and an honest download of three
   waited (`server/tests/servers/downloads.rs`). The second bucket stays.
6. **Requests that were filed were refused too late** for the simulator to see the forgeries `WantLength` and `SenderIsMate` refused. A stranger's request is now refused when it is read, and an urgent one is answered then.

## Figures

Single runs of `baton-lab run`, as above. "Packed" says whether the bytes had been cut to a quarter yet.

| scenario | packed | pacer | |
| --- | --- | --- | --- |
| `field`, 12 s | no, so the links were overloaded | first | p99 handoff 5.6 s and no leader change, where real machines had had 23 s and 428 |
| `field-siege` | no | first | under `bloat`, a stall of 3.0 s and a p99 handoff of 7.0 s; the other three attacks stalled for 0.2 to 0.6 s |
| `overrun`, 22 s | yes | first | drained in 20.5 s; bystanders' p99 lag 3.4 s; 23 leader changes |
| `overrun`, 22 s | yes | with mates as witnesses | drained in 35.2 s; 1.5 s; 6 |
| `brownout`, 50 s | yes | the same | one agency: stall 237 ms, healed in 195 ms. All: healed in 10.5 s, 229 leader changes |
| `overrun`, 22 s | yes | last | drained in 20.0 s; 1.7 s; 32; no packet dropped |
| `brownout`, 50 s | yes | last | one agency: stall 181 ms, healed in 150 ms. All: healed in 9.7 s, 1 leader change |
| `field-stampede`, 19 s | yes | last | p50 238 ms and p99 533; bystanders' p99 lag 308 ms; no packet dropped |

The last three, at `9030218`, also had a new way of judging leaders and a budget for hedging, so not all the change is the pacer's.

In the second `overrun` the pacer kept the links nearly full with a mean queue of 6 ms. But each of the destination's four servers sent about 8 MB/s for 30 s, mostly to clients, for 55 MB
of arrivals. No order of sending carries that: fewer must read those blocks, and a late client must not ask every replica for them.

**`overrun` then still missed its bound for bystanders,** whose blocks shared a client's one connection with the stampede's. [`heavy-frames.md`](heavy-frames.md) goes on from there.

**Downloads start slowly.** On real machines `field` had 10 to 43 leader changes, all just after the load had ended, when one client asked every server for its checkpoints. The start that suits a tick's burst
is several times an agency's link once all its servers use it together. So clients' chunks have a pace of their own. These are runs of `field` for 5 or 8 s on imitated links, with packets of 1,500 bytes. It has yet to be tried on real machines, where the third row's code had 11 changes.

| servers send to clients with | slow start | leader changes | handoff p50/p99, ms |
| --- | --- | --- | --- |
| BBR (`9030218`) | no | 11, 18 | 94/106 in the second |
| BBR | yes | 0 | 96/111 |
| Cubic | no | 0 | 91/132 |
| Cubic | yes | 0, 0, 0 | 90/128, 92/125, 91/136 |

So with small packets Cubic costs about 20 ms at p99. Probably a tick's blocks sometimes outgrow its window, and wait a round trip. With the real machines' large packets it did not.

## The count

| | before | after |
| --- | --- | --- |
| mechanisms in the server and the transport (rows 1 to 17 and 19 of the 45) | 18 | 14 |
| named constants in those two crates, formats' included | 120 | 147 |

Gone are the seven lanes, the refunds, the time slices, the queue of chunk requests, the subscribers' spurts, three of the five backlog thresholds and the SYN filter. New are the turns with their one
line of tasks, the filed requests with the sender, and the pacer. So of the 45, this leaves 41. The constants did not fall: the pacer brought more than the lanes took away. The count of 233 for the whole product was
made by hand, and counting every named constant in the four crates that it covered gives 247.

The count has not fallen since. `git grep -E '^\s*(pub(\([a-z]+\))? )?const [A-Z][A-Z_0-9]*:'` over those two crates' sources, without the test files, finds 157 at `4349f8a`.
Heavy frames and longer routes added four, and three were merged with their equals. Nine of the pacer's became five named flows, which hold the same numbers. So traffic control has three names fewer and is no simpler.
A fourth merge, of how fast a
stopped flow's rate falls, made the queue swing further in the pacer's model and was undone. Pieces are one more mechanism and replace the separate room for heavy blocks, so there are still 41.

Two things that were to go have stayed. **The limit in bytes on downloads**, for the reason above and because it is the only stated share of a link that is not full. And **postdated commands**: deleting them
would turn a wait into a drop, and the fault tests demand that a command from a fast clock is answered at its tick.

## Tests that changed

They asserted a drop, a refund or a threshold that no longer exists. The two bugs have tests in `server/tests/hostile/nothing_dropped.rs`.

| test | was | is |
| --- | --- | --- |
| `hostile/turns.rs`, once `time_slices.rs` | six copies of one request for a chunk, each answered; frames dropped at 16 MiB | six different chunks, since a repeat is answered once; frames that are slow to read, for the pause and the busy server; the link is closed at 16 MiB |
| `hostile/bulk.rs` | one useless request 100 times; a padded answer got its sender passed over | 100 different ones; the replica catches up, and `hostile/shares.rs` shows that padding is paid for |
| `rate_limits/tests.rs` | the lanes' widths | `traffic/shares/tests.rs`: the shares' |
| `hostile/measured.rs` | 853 lists a second | 858 |
| `node/costs.rs` | skipped envelopes are paid for: 5 frames | all are read and paid for: 7 frames of a larger burst |
| `node/peers.rs`, `node/requests.rs` | answered at a backlog of 1 MiB, and not at 8 or 16 | the same at exactly 64 and 512 KiB, and the peer's answer comes later |
| `node/subscribers.rs` | under 100 old blocks in one step, and none in the next | under 100 for each of four agencies, and under 100 in the next |
| `transport/tests`, order | frames of every size in one order | the same, with the empty ones first and the others marked as bulk |
| `transport/tests` | a frame was dropped when too long or when the queue was full; a pause was for an agency | the link is closed, and shows no gap; a pause is for a connection |

## The rules at format 10

A server decides what to read, answer and send next by one rule: **votes go first, agencies take turns, and what cannot be
done now waits.** Nothing is dropped. A link on which more waits than an honest member could cause is closed, and dialled again.

```text
 sockets ─► reader ─► replicas ─► sender ─► votes ──────────► socket ─┐
              │                     ▲   └─► bulk ──► pacer ─► socket ─┴─► the agency's link
              └─► filed requests ───┘                  ▲                        │
                                                       └── the votes' delay ────┘
```

### Two connections

Two servers have one TCP connection for **votes** and one for **bulk**, and the two live and die together. Votes are proposals, votes,
heartbeats and requests. Bulk is all that can be long: batches, forwarded commands, and every answer (`server/src/peer_frame.rs`).
A client has one connection, which counts as bulk.

A message or block of 64 KiB or more is **heavy**, and so is all that a client downloads: chunks of checkpoints, and old blocks.
It travels in pieces, and ordinary bulk overtakes it
(`transport/src/frames.rs`). So a stampede's batches and blocks hold up only what must come after them, in their own region.

### The pacer

The queue that would hold votes up is in an agency's router. All its servers share that, and no priority of theirs counts there.
So each server watches the queue, and keeps its own bulk from filling it.

- **Measuring** (`transport/src/delay.rs`). Stamps ride with the votes. The rise in their one-way delay over its recent minimum is the queue,
  so clocks need not agree. A path without votes gets a stamp for each 16 KiB of bulk.
- **The law** (`transport/src/pace.rs`). A flow slows down while the queue is over its target, which is 4 ms for a large flow and up to 40 ms for a
  small one. So the large give way first, and a tick's ordinary traffic leaves at once. A flow that has met no queue may send
  128 KB at once and 6 MB/s, and doubles that in each round trip. One that has met a queue lately grows more warily, and only while it is held back.
- **Who keeps to which queue** (`transport/src/endpoint/writing.rs`):

  | this flow | keeps to the queue on | so that |
  | --- | --- | --- |
  | the bulk to one server | that path | the receiver's link does not fill |
  | all heavy frames | our own link | they give way before ordinary traffic does |
  | all clients' downloads | our own link | they start at 1 MB/s and double in about 500 ms, since many may begin at once |
  | all bulk, with agencies in turn | our own link, with a higher target | many small frames do not fill it either |

- **Reading.** If the queue *toward* us grows 15 ms longer than honest senders would let it, we read each agency only as fast as it should have sent
  (`transport/src/endpoint/paths.rs`).
- **Liars.** Our own link's queue is the (f+1)th shortest that the mates of other agencies show, so f of them can neither hide it nor invent it. A liar
  decides only the pace of its own path, and that gets it no more than its turn.

`baton status` prints `FULL LINK` with the agency and the direction, and the metric is `full_link_queue_seconds`. Traffic that is not Baton's, or that
ignores TCP, can still fill a link, and only a router can stop that.

A longer route raises the delay just as a queue does. But no honest sender keeps a queue of over 40 ms, and a real one swings. So a larger rise that stays level
for a second is taken for the route ([`limits.md`](../docs/limits.md)).

### Shares and turns

All work for others is paid for by an agency (`server/src/traffic/shares.rs`). Work is counted and not timed, so a server that is short
of CPU blames nobody for it.

| an agency pays for | % of a core |
| --- | --- |
| reading its servers' votes, which they divide among them | 8 |
| reading its servers' bulk | 12 + 8f |
| reading its clients' commands and questions | 4 |
| sending its servers what they need in order to vote | 6 |
| sending its clients new blocks | 15 |
| answering its clients' questions, and their downloads | 15, and at most 10 MB/s |
| its servers' downloads | 10, and at most 15 MB/s |

Each of these is served for a **turn** of 1 ms. Those who want more get further turns one after another, and only while the server
has no vote to send. Within a share, the agency's connections take turns too.

Beneath these, the transport has shares of its own for reading and decrypting bytes, 13% in all, and for handshakes (`transport/src/bounds.rs`).

### The reader

A frame is read as it arrives, if its sender has some of its turn left. Otherwise it waits (`server/src/traffic/reader.rs`), and its connection is
not read meanwhile, so TCP makes the sender wait too. A sender of something that no honest member would send is ignored for half a second.

Commands for a tick that is still far off are put aside unchecked until it is near (`server/src/node/postdated.rs`).

Reading a request only files it (`server/src/traffic/requests.rs`). It is answered when the link has room. A repeat replaces the request
that is filed, and is ignored while the answer has yet to leave.

### The sender

What the replicas have for other servers waits as messages (`server/src/traffic/sender.rs`). Votes leave at once. Bulk is handed to a
connection while less than 64 KiB is queued on it, with the regions in turn. Old blocks and checkpoints go only when nothing else waits.
Only one echo waits for each mate and region, since the latest answers all the probes before it.

For a subscriber the server keeps only the next tick that it is owed (`server/src/subscribers.rs`). One that reads slowly is served from the log later.
A block goes only while under 512 KiB is queued ahead of it, and once its region's last heavy block has left.

### The client's window

A client has one window for each agency and region (`client/src/commands/window.rs`): the bytes of its lists of commands that may be
unanswered. The window grows while lists get into the block that they were sent for, and shrinks when they wait two ticks or more. So it
finds what the region can take, whether the limit is the agency's budget, its other clients or the link, and the rest waits in the client.
A list also waits if it just misses its tick, or if its leader holds it, and no smaller window cures that. So while the budget lasts,
a window that has shrunk below its first size puts up with a wait that is longer in proportion, up to 12 ticks.

A command is never sent to a region that could still take an earlier copy of it. A list that seems lost is sent again unchanged, which costs
no budget, and only once f+1 replicas have answered a question that was sent behind it. So nothing is repeated onto a link that is merely full.

### The border's window

A crowd that the links cannot carry waits at its border, live and commandable, and the rest of the world goes on. Each border releases only as
fast as its releases are settled, and keeps about `queue_ticks` of them queued on a full link. All replicas work that out alike, from
certified ticks ([the rule](../lab/spec/region.md#blocks-of-older-formats), `region/src/border/window.rs`). An agency with few entities crossing never waits for another's crowd.

### The requester

Checkpoints, missed blocks and lost batches are all asked for in one way (`protocol/src/requester.rs`). A source has one request at a time. When that is
overdue the next source is asked, and a late answer still counts. A source that fails is left alone for twice as long each time, until it says that it has what is lacking.

When more than f sources are slow, the cause is probably our own link, and another copy would only slow those that are on their way. So a request is then given twice as long
as their last answers took. And while f sources are late with blocks or chunks, each further one is given four times as long as the last.
But the requests may have been lost. So a replica whose group is held up repeats them to those that it has asked already. It does so every four timeouts, or more seldom if answers have been slow.

A border's stream is asked for again only when it has a gap or has stood still, and never because it is slow, nor by a replica that is catching up (`group/src/relayer.rs`).

A client asks further replicas for a block that is late. Beyond a burst, it asks for second copies of at most an eighth of a region's bytes (`client/src/feed/hedge_budget.rs`).
It does so only while the stream is less than a second behind the clock, so no long backlog is sent twice. More than 250 ms behind, a further replica is first asked for one block.

What a server has sent cannot be called back, so a client asks for a backlog a *window* at a time (`Request::Window`). The window begins at 16 blocks, times the speed of a fast clock, and holds as many more as came in the last second,
up to 2,048. So it doubles with every one or two round trips until the link is full, and then queues on it for about a second. Servers that answer only after seconds get up to four (`client/src/feed/pace.rs`).

Readers of one client that are far behind its foremost in a region share a second subscription, in turns of 256 blocks, or more in a fast world. One that only trails the foremost gives way after 16 ticks. It follows the same rules, but never races.

Further behind, or with that budget used up, it asks the replicas only how far they are, ten times a second at most (`client/src/feed/inquiry.rs`). In a stall none is ahead, and in an overload the answers are as slow as the blocks.
It also asks twice a second while no block is due, as in a pause, since the group may have missed the pause or the client the resume.

| what the answers show | what the client does |
| --- | --- |
| f+1 replicas have each said three times that they are ahead, over at least 400 ms (2 s if blocks are long and slow), and the stream has neither got there nor read four times as fast as the clock | It leaves its replica for the next seat that is ahead. That one is asked for one block, and for the rest once this has come, so what was on its way is not asked for again. |
| its replica has gone past the next block | The same, at once. That is also how the f+1 witnesses of an outlived roster's blocks are found. |
| the next seat refuses | It goes on to the one after, and not back to the replica that it has left. |
| fewer than f+1 say that they are ahead, ten times in a row | It asks those as well, and keeps its replica. So a liar can have only itself asked for blocks. |
| more than f replicas have been left in 30 s, and so an honest one was too slow | Until a block is punctual, any gain on the group is enough, a replica gets 8 s, and there are no races. After each 1.2 s without gain another is asked for one block, and for the rest if that comes first. |

### Long blocks

Only the agencies' quotas bound the events of one tick, so a block may be longer than any frame. One with more than 12 MiB of events goes in *pieces* of 512 KiB
(`protocol/src/piece.rs`). Each proves itself against the block's header, so a liar can make a receiver hold no more than a certified block.
Retired keys can certify anything, so a client holds no more than 12 MiB of an outlived roster's block until f+1 replicas have begun to send it.

A block of over 512 KiB goes in pieces too if, sent whole, it would leave more than 16 MiB queued for one agency's clients.

A client is sent the pieces as its link takes them, and other regions' blocks overtake them. For one agency a server sends pieces of two blocks at a time, to eight clients, and hangs up
on a client that takes no piece for 30 s (`server/src/subscribers/transfers.rs`). A mate that fills in its history asks for one piece at a time (`server/src/backfill.rs`).
A mate that catches up needs none, since it fetches a block's inputs, which are bounded.
