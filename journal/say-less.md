# Saying less

**The problem.** The evacuation sent 142 MB/s, and its busiest agency 117 Mbit/s. On twelve machines with links of 100 Mbit/s its p99 handoff was
23 s. Of those bytes Merkle paths were 47, events 38, signatures 22, headers 11, votes and input hashes 8, stream heads 6, and commands, releases
and verdicts 6. Each signature reached the same receiver 8.5 times. [Packing](say-less.md) describes what was built.

## Designs that lost before anything was built

These were measured by recoding traffic that had been captured from 801818b. Cores are the servers' extra ones, offline.

| design | MB/s | cores | why not |
| --- | --- | --- | --- |
| LZ4 of each frame | 83 | 0.17 | not enough |
| zstd of each write | 67 | 0.46 | not enough |
| LZ4 as a stream | 70 | 0.19 | not enough |
| zstd as a stream | 61 | 0.50 | it took 1.1 to 1.7 cores and 260 MB when it was patched into the servers |
| multiproofs and packed payloads, with no memory | 54 | | over the bound of 40 |
| the same, with one copy of a slice and short blocks for commanders | 42 | | still over it |
| multiproofs, packed payloads and a memory for each connection | 32 | | this was built |

A compressor cannot see that one hash follows from others, and most of the bytes were hashes. For the payloads, an event took 40 bytes in Borsh,
22.6 with zstd, 16.7 as varints, 17.6 in columns and 14.2 in bits. Compressing the packed form again gained 1%.

## Choices

**Packing is lossless for every value.** A sender could build a multiproof without hashing, by lining up the paths of seals that have the same signature.
But under ZIP-215 a weak key has one signature that is good for any root. An honest server that merged two such trees would pass on seals that
fail, and be blamed. So the packer works out each root, and the nodes are cached where they are hashed, for the signer, the packer and the
verifier alike. It follows that forgeries need no encoder of their own, and that the fuzzer has one simple thing to check.

**A packed frame is unpacked whole.** Its seals come last, so no message is complete until the end. Proving each vote as it comes would allow
stopping anywhere, but takes one more hash for every vote. The price is a bound of 1 MiB on what a frame may unpack to. A longer message goes plain, where its
batches stay undecoded until a certificate has vouched for them.

**Plain frames are still read.** They are needed for those long messages anyway. A test that changes or loses single frames gets plain ones
by saying nothing (`Outlet::carries_packed`), so none of them had to change. The simulator packs, except on a link whose weather is losing or
reordering single frames, which no real connection does.

**A wrong guess.** A receiver passes over frames that were packed for the previous connection, since their sender may be honest. At first it
passed over them unseen, and the test that sends nine bytes of 0xff found that junk then went unpunished. Their framing is now checked.

**A hole that packing opened.** A client drops unchecked any block that no reader wants. Once a few hundred bytes could unpack to 16 MiB, a server
could have kept a client busy at no cost to its own link. A client now unpacks at most 32 times a frame's length, and a block that packs better than that goes plain.

## What it gave

One short run each, on a loaded machine and in a development build, so only the bytes count.

| scenario | before | after | between servers | to clients | from clients | busiest agency, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- |
| evacuation, 12 s | 142 MB/s | 37.6 | 15.2 | 18.8 | 3.7 | 117, then 31 |
| field, 12 s | | 38.4 | 15.2 | 19.6 | 3.7 | 29 |
| stampede | 203 MB/s (6e62f66) | 54.5 | 21.7 | 29.4 | 3.5 | 322, then 68 |

The figures after include proposing on the polka, and two changes that are not packing. Read-only clients now draw their first seat, where all began at
seat 0. And a mate's server is shown each head once, where it was shown 27 times.

Packing is not free. Functions with "pack" in their names were 10% of the servers' samples in the evacuation, with the log's packing among them and their
allocations not. What it saves in TLS and in the kernel was not measured apart.

This is where the servers' bytes went in field, counted inside the packer, as parts of all that they sent:

| | part | of which |
| --- | --- | --- |
| blocks for clients | 61% | events 42, Merkle nodes 9, signatures 4 |
| stream slices | 22% | headers, heads and batches 10, Merkle nodes 8, signatures 4 |
| votes | 14% | proposals with their outlines 9, other votes 4, signatures 2 |
| heads | 3% | |

A prevote or precommit takes 14 bytes before its share of a signature, where it took 260 with it. A proposal takes about 250, nearly all the hashes of its inputs.

## Summaries

Two of every five copies of a block went to commanders, which dropped all but the answers and the crossings. They now read [summaries](say-less.md#summaries) (`48d8cac`).
On twelve real machines `field` then sent 14.0 MB/s to clients, where it had sent 18.1 and 17.8, and 32.7 MB/s in all, where it had sent 36.7 and 36.4. The busiest agency sent 24 Mbit/s, and not 28 or 29.
The servers took 5.1 cores before and after. We had hoped for fewer, but hashing and packing the summaries seem to cost what the bytes save. The run after was 45 s long, and those before 15 s.

The load is the same: the drill's commanders follow the same regions and verify all that they use, and its watchers and observers read whole blocks as before.

These choices were reasoned, and their alternatives were not built.

- **The header has no new field.** A second hash would travel with every proposal, slice and block, which comes to about half of the saving. So `changes` is the hash of both, and
  whoever has the events works the summary out. That costs a reader two more passes over them.
- **A summary has notices of its own, and is not a choice of the events.** The event of an arrival holds the whole entity, so it would have had to be left out. A command for an entity
  that is slow to arrive would then wait for its next probe, up to a second later.
- **One summary serves all agencies.** One for each would be smaller, but the header would need a tree of them, and each replica would hash twelve.

## Tried, or left out

- **Sorting a flush's leaves,** with precommits first and by region, was meant to shorten certificates' paths. It gave 38.9 MB/s against 37.9, and the Merkle nodes
  in slices did not change. It was not kept.
- **One copy of a slice, and hashes from the others,** would save about 3 MB/s. But f+1 copies are sent so that one honest sender is enough. With one copy,
  a silent sender costs a round trip, and it is the handoffs during faults that are measured. Erasure coding avoids that, but only for the batches, which
  are the smaller part of a calm slice. It was not built.
- **Six-byte names for an outline's inputs** would save about 2.6 MB/s by the recoding, and halve the votes' connection. The receiver would have to look them up in its
  mempool, so this cannot be done beneath the messages. It was not built.

## Tests

The fuzz target `packed` ran 2.4 million inputs in 21 minutes of one core, and found nothing. Five planted bugs are in `lab/planted/packing.toml`.

The simulator's test that every forgery is refused failed once, because it knew forged blocks by their plain bytes and liars had begun to pack them. It now knows both forms.

Seed 3090814 failed on the way, with one command unanswered 16 s after the healing. No frame had been refused and no server shunned. Its agency's backlog had drained
steadily, and the last command was then chasing an entity that kept crossing, with four answers of "try again" in the last 0.7 s. Packing had only changed the seed's
timing, as later changes did again, so that it now passes. The chase was not changed.

## The packed form at format 10

Borsh is what Baton hashes, signs and charges quotas for. It is not what travels. Beneath it, **packing** leaves out whatever the
other end can guess, work out or remember, which is about three quarters. Unpacking gives back exactly the value that was packed,
true or forged, and that is then verified like anything else. So no promise depends on packing, and a certificate can still be
passed on alone. The code is `protocol/src/packing.rs`, and [the journal](say-less.md) has the figures.

### What is left out

| | how | where |
| --- | --- | --- |
| Merkle paths | All the seals in a frame become one **multiproof** for each stamp. A server's votes for a mate are most of its tree, so little but the signature is left. | `multiproof.rs` |
| hashes | One that follows from what is in the frame is worked out again: a header's hash of its events, a stream's head, the block that a proposal names. | `headers.rs`, `slices.rs` |
| nodes of a crew's tree | One that follows from the other headers in a crew slice, or in a frame for a client, is only pointed at. | `paths.rs` |
| repeats | Each connection has a **memory** of the last header, block hashes and stream heads of each region, and of its last 16 stamps. | `memory.rs` |
| numbers | Each is given as its difference from a guess, in about as many bits as its field has lately needed. Places are given within their region. | `bits.rs`, `entities.rs` |

A block's events are packed with no memory, so that one packing serves all subscribers.

### Summaries

A client that only commands has no use for most events. It reads each block's **summary** instead (`protocol/src/summary.rs`): the answers to commands,
which agencies are throttled, and the ids of the entities that leave and arrive. A header's `changes` is the hash of two hashes, of the events and of the summary.
So a summary with the first of those and the certificate is a proof by itself, and one who has the events works the summary out.

The client chooses for each region. It reads whole blocks while a stream or a snapshot needs them, or if `Options::whole_receipts` is set.
`Session::track` reads a region's summaries only to know where its entities go.

### Frames

A frame's first byte says whether it is **packed** or **plain** Borsh, and a reader takes either. A plain frame carries what is rare, such as a
status or a chunk, and any message between servers of over 1 MiB.

| direction | packed | memory |
| --- | --- | --- |
| server to server | votes, outlines, slices, blocks, commands and short requests | one for each connection |
| server to client | blocks and summaries | one for each connection |
| client to server | commands | none |

A [heavy](traffic.md#two-connections) frame arrives out of turn, so it is packed with no memory.
Both ends must see the other frames in the same order. So a message is packed at the last moment, below every queue from which it could be
dropped. Frames are numbered, and a connection on which one is missing or cannot be unpacked is closed, and dialled again with empty memories.

### What a hostile sender can do

- **Expand.** A few bytes can stand for many. Each part is counted at its length in Borsh before it is allocated, and unpacking stops at
  1 MiB in a server, where the sender's share pays for the unpacked length even if the frame is then refused. A client has no shares, so it
  stops at 16 KiB and 32 times the frame's length, or at 16 MiB. A frame between servers also holds at most 4,096 envelopes.
- **Send many empty items.** Batches, lists, ticks and events take time however short they are. So they are counted too, and the sender pays for their number if that
  is dearer than their length. Unpacking stops at about three times the work of the longest frame.
- **Fill the memory.** It holds 512 regions and 16 stamps at most, which is under a megabyte.
- **Spoil the memory.** It only spoils its own connection. What comes out then fails to verify.
