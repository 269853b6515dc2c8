# How a liar is made

**The problem.** A lie must be as strong as a real attacker's, or the test passes for the wrong reason. And no
lying code may be in the server.

**The choice.** A liar is the real `Node` behind a wrapper that opens its frames (`drill/src/lies`). That is enough
for all but a leader's own blocks. For those, three ways were considered, and only the last was built:

- *Swap the block on its way out.* The node then holds a block that nobody else has, and falls behind when the
  other is committed. A censor would be deposed for being late, which tests nothing.
- *Hide inputs from the node.* Parcels between two replicas of one server never reach a socket, and hiding cannot add
  a replayed batch.
- *One seam, `group::Builder`,* where a proposer turns inputs into a block. The liar edits the inputs or the changes,
  and the node logs, signs and votes for the result as its own. A censor's blocks are punctual and true. A block
  with a replayed batch or a forged command has a header that is true to it, so only the check of proofs can stop it.

An equivocator needs no seam. A rejoin that nobody asked for changes a header and nothing else, so its twin is valid,
and every accomplice can work it out alone. Two of them fork a group of four.

**A wrong guess.** At first every liar sent a flawed certificate within its first 150 ms. Its mates then ignored it for
half a second and deposed it for silence, and the test of the `replay` lie passed although its subtler trick was going
unnoticed. Now a liar that leads a region tells no lie that is sure to be caught, apart from the blocks themselves.

**What a flood costs.** Four nodes in made-up time, with real signatures and three empty regions; one floods at 20,000
messages a second to each mate. Each kind is kept up for 300 ms. Thread CPU time, on a busy machine:

| the flood | ms of an honest server's CPU in those 300 ms |
| --- | --- |
| none | 2 |
| commands, each under its own signature | 15 to 27 |
| old heads | 22 to 26 |
| fetches of old blocks | 50 to 57 |
| chunks, nudges, wants or rejoins | 2 to 7 |
| signed votes for far rounds | 72 to 80 |

No single call into an honest node took more than 7 ms. The budget is a quarter of a core by the clock, however little
of a core the server really gets. At a load of 100 on 32 cores, where eight servers got 0.54 cores between them, p99
tick lag was 569 ms with no liar, 519 ms with a silent one and 2,093 ms with a flooding one.

**Not covered then.** [`planning-liars.md`](planning-liars.md) takes up the first two. One message of up to 16 MiB is decoded whole before it is paid for. An agency can keep its pool full of
commands that are not yet due, which every block then scans. A leader can hold each input back until a follower passes it
on, since nobody can show that it had it sooner.
