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

## Weighed again, after it halted the world

**The problem.** A review stopped every region of a running world with one server's and one agency's keys. The liar had
the honest servers fill each other's mempools, gave each a command of its own, and fell silent. Each honest proposal then
held a command that the others asked for, were sent, and dropped for lack of room. The mempool emptied only when a block
committed, so the halt outlasted the attacker. This was the fourth bug from keeping proofs outside blocks.

**What the four had in common.** None came from where proofs travel. In each, a vote depended on a limit that an attacker
could reach: the mempool's room, or a rate limit that votes shared with commands.

**The options.**

1. *Accept whatever the present proposal lacks, into the mempool.* The review's tests pass, but a lying leader can then
   add to the mempool without limit. Not built.
2. *Proofs in the block.* It costs all that option 3 does, and the log holds every proof twice as well. Not built.
3. *Every input and proof is sent with the block* (`9c4c872`). Nobody needs to ask, so an agency cannot add a round trip.
4. **The proposal only names its inputs. A replica asks for what it lacks, and keeps the answer with the proposal** (`7ea32b0`).

Three runs of each, alternately, on an idle 32-core machine, with `--set duration_s=15`:

| | | network, MB/s | cores | p99 handoff, ms |
| --- | --- | --- | --- | --- |
| evacuation | 3: sent with the block | 203.0 to 203.6 | 5.2 to 5.7 | 56.8 to 57.1 |
| | **4: named** | 141.2 to 141.3 | 4.7 to 4.9 | 57.0 to 57.2 |
| wan | 3: sent with the block | 185.9 to 186.3 | 8.0 to 8.1 | 180.2 to 183.0 |
| | **4: named** | 132.0 to 132.3 | 7.6 | 179.1 to 179.4 |

**Why 4.** It is as fast, and sends 60 MB/s less where links are the scarce thing. It also ended two other attacks. A
proposal is now small, so a liar has no large block to send for a later height, and a replica never decodes a large
message on one server's word. [`docs/liveness.md`](rate-limits.md) has the argument that it cannot be wedged.

**What it still costs.** An agency that gives its commands to the leader alone adds a round trip to that region's blocks.
We thought of having the leader send an agency's commands unasked once followers had needed them. An attacker would simply
pause until the leader stopped, and honest agencies on slow links would set it off too, so we did not build it.

**A wrong guess.** We first charged the leader for checking the signatures on commands that we had asked it for. Four
existing tests failed at once: an agency could use up an honest leader's lane that way, and have its next proposal dropped.
Not charging at all would have let a lying leader keep us checking signatures. So a block holds at most 64 lists from one
agency, and those signatures have a lane of their own, which is wider than all the ways into a leader's mempool.
