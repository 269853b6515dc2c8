# Model checking the handoff, the rejoin and proposing on the polka

Tendermint has published proofs. The two things that we put around it have none: the handoff rules, and
the rules by which a replica that lost its disk votes again. Both fail only in rare orders of events,
which random tests may never draw, so [`lab/spec/`](../lab/spec) searches every order at small size.

The suite took 16 s (43 s of CPU) on four cores of a machine that was busy with other builds.

## The handoff

| entities | ticks | a border's room: count, age | states | one owner at every tick |
| --- | --- | --- | --- | --- |
| 1 | 6 | 2, 3 | 725,636 | yes |
| 2 | 4 | 2, 2 | 2,323,513 | yes |
| 2 | 4 | 1, 2 | 1,374,577 | yes |

Each search reaches a hold, a settled refusal, an entity accepted and released in one tick, A→B→C→A
with nothing settled, and one region at its last tick before another's first. The counter-examples for
dropped rules are in [commit-protocol.md](commit-protocol.md).

**Left out:** a region is one correct machine, so certificates, hash chains and forks are assumed away.
So are riders, commands, spawns, motion and the trimming of streams. A refusal needs no reason, and a
stream may be consumed item by item, which allows more than batches do. Nothing here checks progress.

## The rejoin

Three honest replicas and a liar that has signed everything. Any replica may restart any number of
times. States are counted once for all orders of the honest replicas.

| rounds at each height | wipes | rollbacks | states | both invariants hold |
| --- | --- | --- | --- | --- |
| 3 | 1 | 0 | 333,098 | yes |
| 2, 1 | 2 | 0 | 1,054,830 | yes |
| 1, 2 | 2 | 0 | 711,372 | yes |
| 1, 1, 1 | 3 | 0 | 818,634 | yes |
| 2 | 1 | 1 | 92,038 | yes |
| 1, 1 | 1 | 1 | 61,000 | yes |
| 3 (once; not in the suite) | 1 | 1 | 6,173,268 | yes |
| 2, 1 (once; not in the suite) | 1 | 1 | 7,250,306 | yes |
| 2, 2 (once, 102 s on seven threads; not in the suite) | 2 | 0 | 72,722,384 | yes |

So wipes and exposed rollbacks cost none of the f faults, and received messages need not be on disk.
These are the steps in the trace that the checker finds for each flaw:

| flaw | to sign twice | to fork |
| --- | --- | --- |
| votes straight after a wipe | 6 | 9 |
| votes *at* the nonce's height | 8 | not sought |
| reuses its nonce | 10 | 16 |
| sends a vote before its sync | 6 | 9 |
| restarts without its lock | not sought | 9 |
| restarts with its lock and votes, but in round 0 | not sought | 9 |
| restarts at a height below its last vote | 8 | 10 |
| does not sync the fact that it has forgotten | 7 | 11 |
| reuses serials after a wipe | 11 | 18 |
| the limit: a rollback that no replying peer shows, and the liar | 5 | 10 |

### Three things that the rule, as first written, did not say

1. **Serials must never repeat, even after a wipe.** The obvious way to go on from an empty disk is
   from the highest serial that the peers show, and it is unsafe. A replica signs serial 1; its disk is
   copied, then wiped; the 2f replies show nothing; it rejoins and signs serial 1 again at the next
   height; the copy is put back. An honest peer now shows it that later vote, but 1 is not above 1, so
   the disk passes and the replica signs the slot again. The sound model *assumes* a fresh serial. A
   server has to get one from elsewhere, say the greater of the highest shown and its clock in microseconds.
2. **"I have forgotten" goes on disk no later than the raised serial.** Otherwise the next restart
   finds old votes under a serial that no peer can beat, and votes.
3. **The height is part of the record.** Only one height's votes are kept, so a replica that restarts
   from older blocks must not vote below the height of its last vote.

### The limit

One of the 2f replies may be the liar's, so at n = 4 only one honest peer is sure to be heard. A vote that
the other honest peer alone holds is not shown, even if it helped to commit a block. That rollback is a
second fault, and the group forks.

**Left out:** nil votes (a replica just skips the slot), signed proposals (the liar leads every round),
timeouts and all progress, torn writes, two live copies of one key, and groups larger than four. The 2f
replies are reduced to the one serial that they show; what peers remember is not modelled. An unshown
rollback with no liar is not searched apart, since the liar can do all that such a replica can.

The model has one group, whereas a server's serial covers all its groups. By reasoning alone: votes in
one group must not raise the serial against which another group's replies are still to be compared.

## Proposing on the polka

The rejoin's model has no proposals, since its liar leads every round. This one has an honest leader, two honest followers and a liar.
The leader's steps are fine: logging a record, syncing, proposing, proposing ahead and taking that proposal up. It may restart between any two.

| rounds at each height | a wipe | states | all four invariants hold |
| --- | --- | --- | --- |
| 2, 1 | yes | 2,857,821 | yes |
| 1, 1, 1 | yes | 303,365 | yes |
| 1, 2 (once; not in the suite) | no | 3,534,648 | yes |

| flaw | what breaks | steps |
| --- | --- | --- |
| logs the proposal at once | it can no longer vote at the open height | 11 |
| proposes ahead with nothing of this height on disk | two proposals | 12 |
| proposes again on another parent | two proposals | 11 |
| proposes again after a restart | two proposals | 10 |
| after a restart, doubts only the height after its last record | two proposals | 12 |
| a block may name another seat as its builder, and the leader is wiped | two proposals | 14 |
| a replica does not check the parent | the chain | 14 |
| a replica votes on the parent's polka too | the chain | 15 |

The fifth was the rule as it stood, and was enough while every proposal was logged before any other record of its height. The sixth shows that
a wiped leader's safety now rests on a check that used to bear only on who leads. The last is why only the proposal may come early.

**Left out:** nil votes, accusations, the mempool, checkpoints, old disks, and progress beyond the one invariant that the leader's log never passes an open height.

## Two heights in flight

The same model now has [the prevote that is cast ahead](two-heights.md), and a leader that does not wait for the polka. A fifth invariant says that only a child of the committed block has a polka.
Two of the flaws above are gone. Naming another builder no longer harms a wiped leader, which sits out that height, and the prevote is now meant to come early.

| flaw | what breaks | steps |
| --- | --- | --- |
| logs the prevote like any other | it can no longer vote at the open height | 11 |
| prevotes ahead without a lock | an orphan has a polka | 12 |
| a restart forgets the prevote | two votes | 17 |
| a restart does not doubt the height after it | two proposals | 12 |
| rejoins straight above its nonce | two votes | 18 |

**Left out:** a lying leader that proposes ahead, which the simulator has.

## A seat changes hands

One seat of four passes from a leaver to a newcomer. Two honest servers stay, and so does a liar. Any replica may lag, and one may lose its disk. The leaver's key
leaks once the group is whole, which is when every honest member has committed the adopting block. A reader, standing for a neighbour or a client, has only certificates.

| rounds at each height | a wipe | states | all four invariants hold |
| --- | --- | --- | --- |
| 1, 1 | yes | 1,058,324 | yes |
| 1, 1, 1 | no | 5,741,404 | yes |
| 2, 1 | no | 6,658,416 | yes |
| 1, 2 | no | 5,990,426 | yes |
| 2 | yes | 493,565 | agreement does; the past can be forged (below) |

| flaw | what breaks | steps |
| --- | --- | --- |
| the new roster certifies the block that adopts it | agreement | 18 |
| a replica goes by the newest edition that it has heard of | agreement | 20 |
| a reader still believes a closed roster | the reader | 16 |
| a vote counts whichever roster its signer is in | agreement | 14 |
| the newcomer votes without a nonce, and loses its disk | agreement | 19 |
| a limit: the key leaks after the new roster's first commit, while a member lags | agreement | 14 |
| a limit: the leaked key, the liar and a precommit from a failed round | the past, for a replica that replays it | 13 |

The two limits [changed the design](amendments.md#what-the-model-changed), and are in the promises.

**Left out:** two heights in flight, the clerk, the wait for the newcomer and all other progress, a second amendment, and groups larger than four. The simulator has those. Three heights with a wipe,
and two rounds with a wipe and a second height, were stopped unfinished after three minutes.
