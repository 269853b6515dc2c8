# A block holds its inputs, and not their proofs

**The problem.** An average border carries under one crossing a tick, some 100 bytes. Its proof, a header and three seals,
is over 1 KB. A region's commands from one agency are usually one command, under a seal five times its size. By our arithmetic,
proofs in blocks would have been about 36 MB/s on the network and 48 MB/s of log for the batches alone, at test scale, and each
follower would have checked two certificates for each batch: the one that it was sent and the one that the leader chose.

**The options.** These were reasoned, not measured; only the last was built.

1. Proofs in the block. Simple, and a block is valid or not by itself.
2. No proofs at all: believe a batch that f+1 of the source's servers deliver. It saves a twentieth of a server's CPU, and lets f+1
   colluders forge anything, where a certificate needs 2f+1.
3. **Every replica is sent every input, with its proof, and votes only for inputs that it holds.** One that lacks something asks.

**Why 3.** Followers need the inputs anyway, to notice what the leader leaves out. The signature checks move off the tick's path. And
a replica that catches up checks one certificate for each block, since a quorum has vouched for what is in it.

**What it costs.** Validity is no longer a function of the block alone, so a lock could rest on proofs that others lack: a polka
therefore stands in for them. And an agency can make followers ask, by giving its commands only to the leader. That cost us three
bugs, in each of which an honest leader was deposed (`bugs.md`). It was the dearest choice in the design, and we had not seen that coming.

**Delivery.** Each replica sends a batch to f+1 seats of the neighbour, so every seat hears from an honest one without knowing who leads.
Within a patch it is handed over in memory. Sending only to the leader would halve the frames, and lose a tick at each change of leader.
