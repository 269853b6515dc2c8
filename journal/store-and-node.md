# Splitting the store and the node

**The problem.** `Store` had 121 methods in 20 files, and `Node` 39 fields in 11. Every file could reach every field, so nobody could change one part alone, and no part could be given to a thread.
The options were weighed by reasoning, and only the chosen ones were built.

## The store

| option | why not |
| --- | --- |
| three logs, for votes, blocks and the rest | one sync for all votes is the point of the design, and the format would change |
| parts behind a `Store` that forwards every call | it would keep some 50 methods of one line each |
| **parts with their own state, which are lent the log** | chosen |

The parts are the log, the votes, the blocks, the checkpoints, the retention and four small records. What was one struct for each region is now one in each part that has regions.
`Store` keeps the steps whose order makes a crash safe: a flush with its trimming, a checkpoint after its events, and taking up a region. Reads go through `HistoryReader`, which cannot write.
The queue of disk jobs is a shared handle, so that a part can ask for a file's removal without the others.

Blocks and checkpoints are not as separate as they looked. A block's header vouches for a checkpoint, and a block's events may leave the log only if a checkpoint lets a start make them again.
So `Blocks` is lent `Checkpoints` when it appends, and a thread would have to own both.

## The node

`Crews`, `Control`, `ClientService`, `Past`, `Heartbeats` and `Signer` have their own state, and are lent `Services`: the store, the verifier, the signer, the peers, the sender and the shares.
`Intake` decides whose turn it is, and `Router` hands a message to its part. Imports run in that order, with no circle.

`Control` still steers the crews by a call, and reads their tips. Queueing that as an effect would move it to later in a step, and so change what the seeds do. A thread for the crews needs that change, and a verifier of its own.

## The check

200 seeds of seven kinds (storms, the clock, amendments, long storms, consortia, merging chains and reports) gave the same digest before and after each half.
One thing differs on disk: a new segment restates the same entries in another order, within one flush.

**Changed tests.** The store's tests call the parts by their new paths, and no assertion has changed. Those that reached into the index use small hooks that exist only in tests.
A second reader found the same number of tests and assertions before and after each half, and only paths and hooks in the commonest changes of the store's. They are as strict.
