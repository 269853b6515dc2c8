# A short manual

**Problem.** `docs/` had 83,000 words and no index, and three quarters of the README were 72 known issues under their codes. A first reading by a model, in the part of a new user,
stopped at sentences such as "Whoever copies a knock from the wire can have its agency left out in a flood". To emergency agencies, *council*, *crew* and *owner* already mean other things.

| option | words in `docs/` | verdict |
| --- | --- | --- |
| Keep the pages, and add an index | 83,000 | The private words stay, and each fix adds a sentence. |
| Take the manual of `bb1209c0` as it is | 25,500 | It describes format 9 and features that were not released, lists 13 known issues, and leaves some promises out. |
| That manual, brought up to date, in standard words | about 26,000 | Chosen. |

The README may have 700 words and `docs/` 30,000, which `.ci/check-docs` enforces. Public names are unchanged, and [the glossary](../docs/design/glossary.md) maps them to the manual's words.

`bb1209c0` shortened the specification of a region, and moved the exact rules into comments in the source. That would have the audit written to the servers' own comments, which it is meant to be independent of.
So the specification stays whole, beside the models, and the manual has an outline.

## Where the rest went

A section whose heading ends in "at format 10" has the old page's words, unchanged but for its links.

| from | to |
| --- | --- |
| `region.md` | [the specification](../lab/spec/region.md) |
| `promise-list.md`, and how each promise is checked | [the lab's promises](../lab/promises.md) |
| `scenarios.md`, `testing.md` | the pages of [the scenarios](../scenarios/README.md), [the simulator](../lab/simulator/README.md) and [the lab](../lab/README.md) |
| `tendermint.md`, `leaders.md`, `liveness.md`, `crews.md`, `members.md`, `now.md` | [the protocol](../docs/design/protocol.md), with the details in [consensus-library](consensus-library.md), [accounts](accounts.md), [rate-limits](rate-limits.md), [crews](crews.md), [amendments](amendments.md) and [client-time](client-time.md) |
| `traffic.md`, `packing.md` | [traffic](traffic.md), [say-less](say-less.md) |
| `architecture.md` | [its shorter form](../docs/design/architecture.md), [editions](editions.md), and the table below |
| the figures of `limits.md`, `sizing.md` and `performance.md` | [floods](floods.md), [link-sizes](link-sizes.md), [figures of older code](figures-of-older-code.md) |
| the finer rules of the users' pages | the last section of [gateway](gateway.md), [council](council.md), [stalls](stalls.md), [old-disks](old-disks.md), [lost-disks](lost-disks.md), [history-budget](history-budget.md), [recordings-in-parts](recordings-in-parts.md), [branches](branches.md), [replay](replay.md), [bridges](bridges.md), [reports](reports.md), [tables](tables.md), [injects-and-loads](injects-and-loads.md) and [labels](labels.md) |

The old pages are all in `e46d6d56`.

## A second reading

A reader who had not written the manual compared it with `e46d6d56`. The users' pages, the promises, the limits and the changelog were read side by side.
For the pages that moved whole, a script looked for each old line in today's Markdown. Those that it missed in the design pages and the glossary were read too. They are walks through the code, definitions, changed rules and the one vote, which is gone.
No restored figure was measured again.

**Verdict.** The cut had lost the following, which is now back in `docs/` or the changelog. Finer rules that cost a user neither data nor a halt stay in the journal.

| kind | what had gone |
| --- | --- |
| promises | A group bears one old disk besides f liars, and such a server rejoins before it votes or answers. Wrong clocks cannot break P1 to P6. A replayed command applies once. Guests cross on their host's room. Retired keys stay powerless after a restart, and an expelled agency's too. A command that only waits its turn is never `unknown`. What a gateway countersigns. |
| limits | What one agency can take of a border, of memory and by its quotas, and that several can slow a server. The bounds on commands besides the quotas. More than f wrong clocks. The 1,024 spans, and the default of `keep_ticks`. The service has no `CAP_NET_ADMIN`. |
| warnings | Restoring a counter, `/dev/shm` at a logout, a timeout on a batch, a leaver's key, editing the world file, what `baton-sumo` removes, and branching before a breach. |
| upgrade steps | Where a script finds the map's link, and `ExtraParts`, both of format 9. |

Merges had also brought a fixed bug (K32) back into the known issues, and the README did not name the two open bugs that give a wrong answer.

Ten numbered promises have other words than at `e46d6d56`. 55, 91 and 224 promise more, and 236 has a new spelling. 29 and 63 allow [the hold](named-recorders.md), as P7 does.
13 and 17 keep their words, and hold within [the limits on calls](../docs/limits.md#calls-that-are-given-up). These four are narrower, because a fix needed it:

| promise | old words | why |
| --- | --- | --- |
| 162 | "A bridge keeps nothing on disk" | [A TAK bridge's memory](tak-memory.md) keeps deleted markers deleted. |
| 212 | "An agency signs only one founding. Up to f servers of a group may come late or never." | [Each disk is waited for](upgrade.md) until it is given up by name, since it may hold a confirmed change. |
| 225 | "Servers remember how far a recorder has got, across restarts. Once half of their history is newer, `baton status` says `RECORDING AT RISK`" | Only [a named recorder](named-recorders.md) is remembered. One that is run with `--unnamed` gets no warning. |
| 267 | "`cut_off` with 503 when no region is both reachable and on time" | [A gateway that cannot tell](what-a-reader-does-not-know.md) says `behind`. |

## When things go wrong, at format 10

A **checkpoint** is a copy of a region's whole state at one height, whose hash a later header certifies.

| trouble | what happens | where |
| --- | --- | --- |
| The leader is silent. | Its round fails, and the next seat leads. | `group/src/watch.rs` |
| Blocks are late. | Each replica adds up how late, and complains beyond a budget. At f+1 complaints the leader names an heir. | `group/src/tenure.rs` |
| The whole group is slow. | If f+1 mates are slow to answer, every timeout grows. A replica probes them before it gives up. | `group/src/peers.rs`, `group/src/probes.rs` |
| The leader leaves an input out. | A replica forwards the input to the leader and to every mate that keeps up, and complains if it is left out again. | `group/src/mempool/censorship.rs` |
| The leader proposes a false block, or two blocks. | It is replaced at once, and the signed messages that prove the lie are kept as evidence. | `group/src/agreement/vote_set.rs` |
| A server is proven to have lied. | The evidence is passed from server to server, and its groups skip it when they need a leader. | `server/src/node/convictions.rs`, `group/src/watch.rs` |
| A liar shows its precommit to only some replicas. | After a failed round, a replica that commits sends the certificate to its group, so that none is left behind. | `group/src/replica/running.rs` |
| A batch is lost. | The region asks its neighbour to send it again. | `group/src/relayer.rs` |
| A replica is behind. | It fetches certified blocks from its mates, or a checkpoint if those are gone. It also takes one that is over `keep_ticks` ahead if its group is halted. | `group/src/catch_up.rs` |
| No mate has written the newest checkpoint yet. | Each offers the last that it has, and those are tried meanwhile, up to f+1 at once. | `group/src/offers.rs` |
| A checkpoint takes longer to fetch than it is usually kept. | Mates keep it and the blocks after it, for a time that grows with its size. | `server/src/store/claims.rs` |
| A mate sends a checkpoint slowly or falsely. | Each chunk is verified as it arrives, and the download moves to the fastest mates. | `protocol/src/download.rs`, `protocol/src/chunk.rs` |
| A region is halted. | Its newest records are written to the log again, so that the old part of the log, which all regions share, can be deleted. | `server/src/store/compaction.rs` |
| A disk was replaced, and lacks recent blocks. | The server fetches them in the background, because clients may ask for them. | `server/src/backfill.rs` |
| No mate has those blocks either. | Once the mates have said so, clients are told that the ticks are gone, and the server is healthy without them. | `server/src/backfill/inquiry.rs` |
| A file cannot be read. | The server stops, and deletes nothing. An error is not damage. | `server/src/store/files.rs` |
| A sync has failed, and the system's cache hides it. | A start writes the log's last flush again, and those of the events that it replays which are newer than every checkpoint. | `server/src/store/log_tail.rs` |
| A replica has lost its record of its votes. | It asks its group to commit a fresh random number, and votes only from two heights above that, where it cannot have voted before. | `group/src/admission.rs` |
| The log is damaged. | A write that a crash cut short is dropped. Any other damage counts as lost votes, unless it is older than each region's newest checkpoint and votes, and is not in the newest segment. | `server/src/store/log.rs` |
| A crash loses the last second's events, which are written after their blocks. | The server executes those blocks again when it starts, and writes their events then. | `server/src/store/events.rs` |
| The data folder is a copy. | One of its files is younger than it says. The server rejoins, unless its operator says that the folder was moved. | `server/src/store/copies.rs` |
| A power cut has lost the counter. | The disk may be old. The server's votes are doubtful, and count only among 2f+2 until it has rejoined. | `server/src/store/doubt.rs`, `protocol/src/quorum.rs` |
| A disk was restored from an old copy. | The server's flushes are numbered. Its counter or a mate shows it a number that its disk lacks, and it counts its votes as lost. After a start it hears every mate that can be reached before it votes. | `server/src/counter.rs`, `server/src/node/sequence_numbers.rs` |
| A server's clock is wrong. | It uses the median of those of its group's clocks that it has heard, once they are 2f+1. A mate that has fallen silent is left out while 2f others are heard. It puts its own forward only if that is certainly slow. | `group/src/peers.rs` |
| A client's clock is wrong. | It uses the time that its groups tell it, and reports the difference. | `client/src/clock.rs` |
| A replica is late with a client's blocks. | The client asks other replicas too, and takes the first answer. If it is far behind, it asks only how far they are, and changes to one that is ahead. | `client/src/feed/subscription.rs`, `inquiry.rs` |
| A server or an agency sends or asks for too much. | It waits for its [share](traffic.md), and is served for a millisecond at a time. Votes have a share of their own. | `server/src/traffic/` |
| A link is full. | Bulk [slows down](traffic.md#the-pacer), so that votes meet no queue. | `transport/src/pace.rs` |
| A crowd is more than the links can carry. | The border releases it only as fast as its releases are settled. | `region/src/border/window.rs` |
| More than f replicas collude, and fork their region. | Neighbours that see both certified headers close their borders with it for good. | `group/src/forks.rs` |
