# The commit protocol for a crossing

## The problem

A crossing changes two regions, each ordered by its own BFT group, and must take effect in both or
neither. It has to be quick at the 99th percentile, cost little at 250,000 a second, and never guess
during a split. Unlike a general cross-shard transaction it has exactly two parties, the source has
nothing left to decide once it offers, and the destination may say no.

## What we chose

A two-party atomic commit on certified streams. The source freezes the entity and appends a release to
the border's stream. The destination's verdict is the commit point. The source settles when it reads
the verdict. The rules are H1-H6 in [docs/region.md](../lab/spec/region.md).

Each step rides in a block that the region commits anyway, and the block's commit certificate is
the step's proof. So a crossing adds no consensus instance and no signature, and the entity is live at
the destination after two blocks. The shape is ByShard's linear commit; the channel, with a verdict for
each item, is the Internet Computer's XNet.

**Any later commit proves all earlier batches.** A stream's batches are chained by hash, as in
Polkadot's HRMP, and every header commits to the head of each of its region's streams
([`border.rs`](../crates/protocol/src/border.rs)). Had a header committed only to its own tick's batch,
each open batch would need its own certificate kept until the neighbour had consumed it, in
checkpoints too. With the chain, a replica needs just the open batches and its newest commit. One that
was restored from a checkpoint can resend everything, and a backlog goes under one certificate. The
price is a hash per batch, and 32 bytes in a parcel for each later batch that does not fit in it.

## The alternatives

**This comparison is reasoned from the published designs. We built and measured none of them.**

| alternative | why not |
| --- | --- |
| The client carries the proofs between shards (OmniLedger's Atomix) | Most crossings have no client, and one that goes quiet leaves the entity locked. |
| Every shard prepares, then all exchange votes (Chainspace's S-BAC) | With two parties the source's vote is known in advance, so the symmetry buys nothing. It and Atomix were both open to replayed votes until Byzcuit numbered the attempts; our stream positions do that job. |
| Two-phase commit under a coordinating group (AHL) | About four consensus steps in a row, and a split from the coordinator stops borders whose two sides can still talk. |
| One consensus instance across both groups (SharPer) | One step, but it ties neighbours' progress together. Every region has neighbours, so a stall could spread over the map. |
| Visit the shards in a fixed ring (RingBFT) | The ring prevents deadlock over locks, which we do not have, and its second lap is a delay. |
| A message that cannot be refused (FastPay's credit, NEAR's receipts) | A region can be closed or full. A refund would have to be a second crossing, after one that should not have happened. |
| Client-driven quorums with no log (Basil) | It needs 5f+1 replicas, and a tick needs a total order. We did take its batched signatures. |
| Packets that time out (Cosmos IBC) | A timeout has to be proved from the destination's state, so it is no help in a split. An explicit refusal does the same without proofs of absence. |
| Route through a hub chain (HRMP) | A third group on every crossing's path, and one on which all borders depend. |

What we pay: an entity that was released just before a split stays frozen until it heals. Any protocol
that never guesses must block there. H5 bounds how many are caught; the rest wait at the border, live.

## What was measured: dropping a rule breaks ownership

The model in [`lab/spec/`](../lab/spec) finds one owner at every tick in all 725,636 states of one entity over
six ticks, and all 2,323,513 of two entities over four. With one rule dropped:

| dropped | owners | steps in the trace | states seen by then |
| --- | --- | --- | --- |
| H2: the verdict's tick is later than the release's | 2 | 10 | 2,537 |
| H2: exactly once (a replay is judged again) | 2 | 15 | 7,222 |
| H2: in order (two entities) | 0 | 15 | 21,531 |
| H3: the settlement's tick is later than the verdict's | 0 | 17 | 10,833 |
| H4: no refund on a timer | 2 | 27 | 234,970 |
| H6: a snapshot counts every frozen copy instead | 2 | 14 | 4,211 |
| H6: a snapshot counts no frozen copy instead | 0 | 7 | 2,155 |

H5 is about memory and about how many entities a split freezes; ownership does not depend on it. See
[model-checking.md](model-checking.md) for what the model leaves out.
