# The consensus library: Malachite's driver

**The problem.** A server hosts some twenty replicas, each committing twenty blocks a second. A signature check costs
tens of microseconds and a sync hundreds, so the replicas must share them. That needs an engine that hands over *unsigned*
votes, and does no IO or timing itself.

| option | why not |
| --- | --- |
| Commonware Simplex | Signs as it votes, and keeps a journal and several tasks for each instance. It pipelines, which would help on a slow network. |
| Malachite's `core-consensus` or `engine` | They too must be given a signature before they go on, and flush their own log several times a height. |
| hotstuff_rs, AlephBFT | Threads or tasks for each instance; a fixed leader schedule, or none. |
| **Malachite's `core-driver`** | Taken. A pure function from inputs to unsigned votes. We write the log, the certificates, rebroadcast and catch-up. |

Only the last was built; the others were ruled out from their documentation and source. Version 0.8.2 is published, and we pin it.

**Does it serve hundreds of groups?** `cargo run --release -p baton-server --example groups` runs 400 empty regions
on four servers at 20 Hz. At commit 0241637, on a busy machine: 80,000 blocks, 474 µs each for all four replicas, of
which the profile gave Malachite **1.6%**. In the full evacuation it is 1.7% of a server. We had expected its maps and
clones to matter. They do not: the cost is in our own hashing, allocation and sockets.

**What we do differently from the usual host.**

- *The driver sees no signatures and one height.* A `Ballot` verifies and keeps the claims, with a bound on what a liar can
  add; the driver gets `()` for a signature, and a new one is made for each height. A height ends on a certificate, so a
  replica that may not vote follows the same path without a driver.
- *We log pledges, not inputs.* Upstream replays every input to rebuild the lock. We log only our own votes, the locked
  block with its polka, and the votes that took us to a later round, and walk a new driver to that state. That is
  less to write, and replay cannot come out differently. `spec/` shows that it is enough for safety, provided that the highest
  round of *any* vote is restored. For progress it was not quite: see "A crash just after a round change" in `bugs.md`.
- *Lost rounds end early.* After f+1 votes for no block, nobody waits out a timeout in rounds 0 and 1.

**The price** is that the layer where upstream has had its serious bugs is ours. Two of ours halted a group, and the
simulator found both.

## The departures from Tendermint at format 10

### Who proposes, and what

| departure | why it is safe | where |
| --- | --- | --- |
| A leader keeps round 0 of every height until it is replaced, or [names an heir](accounts.md#handing-over) in a block. Later rounds go round the other seats in strides of `1 + anchor mod 3f`, or of the next length that visits more than f seats before it is back. A stride that is back early starts again one seat further on. | The leader is named in the last committed header, so all replicas agree on every proposer. | `succession.rs` |
| A proposal names its block's inputs and does not carry them. A replica votes only once it has checked their proofs, or the block has a polka or is seconded. | Waiting only delays a vote. Either shows that an honest replica has checked them. | `consensus/obtaining.rs` |
| From round 2, a proposer repeats the last block that had a polka, of those that it holds, even if it saw that polka only after that round had ended. The driver alone would propose a new block, or an older one. | Safety never depends on what is proposed: a liar may propose anything. The others apply their locks as usual. | `consensus/voting.rs`, `agreement/voter.rs` |
| A leader's proposal in round 0 is sent before it is on disk. | It does so only if its vote at one of the last four heights is on disk. After a crash it sees that vote, assumes that it has proposed at the next four, and lets the round pass. So it never proposes twice. | `agreement/logged_votes.rs` |
| A leader proposes the next height on top of the block of round 0 that names it, when the next tick's time comes. | Nobody precommits it until its parent is committed. See [below](consensus-library.md#two-heights-in-flight). | `consensus/ahead.rs` |

### When a replica votes

| departure | why it is safe | where |
| --- | --- | --- |
| A replica prevotes for no block, before any timeout, if the proposer is unreachable, or if its block is [unfair or fails to hand over](accounts.md#handing-over). In the first lap it passes over a seat that is rejoining, is a proven liar or has just handed over. It also prevotes for no block in rounds 0 and 1 once f+1 others have prevoted for no block, and in a round from which it leaps, if it has not voted for a lap. | It is what an expired timeout would do, and a timeout may be of any length. If a polka forms anyway, the replica precommits as usual. | `consensus/judging.rs`, `watch.rs` |
| In rounds 0 and 1, f+1 votes for no block end a step without waiting. | This too is what an expired timeout would do. From round 2 a timeout runs in full, so that a late polka is seen, unless 2f+1 have prevoted for no block and there can be none. | `agreement/voter.rs` |
| In rounds 0 and 1, a replica that has precommitted and sees 2f+1 prevotes for no block goes to the next round, without waiting for precommits. | Skipping a round keeps the lock. No block can have a polka in that round, so there is nothing to wait for. | `agreement/voter.rs` |
| The proposer of round 1 that has prevoted for no block in round 0 also precommits no block at once, and goes on to its own round. | It is what two expired timeouts would do. It has no lock yet, and the others apply theirs as usual. | `consensus/judging.rs` |
| A replica that is locked on a block in round 0 prevotes the leader's next block before that one is committed. | It is still the replica's only prevote in that round, and is on disk before it is sent. See [below](consensus-library.md#two-heights-in-flight). | `consensus/ahead.rs` |
| Timeouts follow the measured round trip and load, in round 0 that of the furthest mate which the leader may need, and grow with the round: from round 3 by a constant, so that replicas at different distances do not drift apart. They start again when a seat returns after a lap of rounds, at most four times for each seat. While a seat is absent, a wait [stays short](rate-limits.md#a-halt-for-want-of-a-vote) if the votes show that it cannot help, or that seat never votes. | They bear only on progress. The f most extreme measurements are left out, so liars cannot set them. In round 0 the leader's is one of those, and the wait is capped. | `turn/timeouts.rs`, `agreement/vote_set/waiting.rs`, `peers.rs` |
| A prevote waits until shortly before the block's last tick is due, and a signed precommit is not sent until it is due. | The others cannot tell that from a slow network, which Tendermint tolerates. | `turn/timetable.rs`, `consensus/votes.rs` |
| No timeout for a proposer runs in a pause. | A block that has a polka or is seconded makes [the clock](../docs/clock.md#how-it-works) leap to it, and the rounds go on. | `consensus/judging.rs` |
| A replica leaps to a later round when f+1 seats are there or beyond, or when it sees a polka from there. The paper needs f+1 in that very round, and so does Baton for rounds 1 and 2, which a mate may have entered early. | An honest replica is at least that far. Skipping rounds keeps the lock, and only leaves out votes. | `agreement/vote_set.rs` |

### What is sent

| departure | why it is safe | where |
| --- | --- | --- |
| There is no gossip. Each replica sends its votes to its group, and repeats all that it has heard while a height is overdue. | Lost messages bear only on progress. | `consensus/votes.rs` |
| Only a seat's first vote in each step is kept. A polka may include a liar's second vote, which the receiver would drop if it came alone. So a polka is sent as one message. | Its 2f+1 signatures are checked like any others. | `agreement/vote_set.rs` |
| A long height keeps the votes of its last two to four laps of the seats, and the blocks of its last two rounds. It also keeps its lock, the last polka and any decision. The driver is then renewed as after a restart. | A dropped vote is like a lost message. A block that may have been decided is the lock of f+1 honest replicas, and is on their disks. | `agreement/vote_set/forgetting.rs` |
| One signature covers the Merkle root of many votes, from many regions. | Each vote's hash binds its world, region, height, round, kind and value, and travels with its own path. | `protocol`'s `seal.rs` |
| There is a fourth kind of signed message: an accusation that a proposed block is false. | The driver never sees it. f+1 of them are evidence against the proposer. | `agreement/vote_set.rs` |

### How a height ends, and how a replica returns

| departure | why it is safe | where |
| --- | --- | --- |
| The driver's decision is not used. A height ends when the replica has a block and 2f+1 precommits for it, whether it collected them itself or got them from another replica, and whether or not it voted. | That is the paper's own rule for deciding. The block is executed, and its header checked, before it is committed. | `consensus/mod.rs`, `catch_up.rs` |
| A replica that restarts does not replay every message. It feeds a new driver just enough to bring it to the logged lock, round and step. | Every vote and lock was on disk before it was signed. Votes that the driver asks for on the way are dropped, and an assertion checks that the replica never signs two votes for one step. | `agreement/voter.rs` |
| A vote from a disk that may be old is marked *doubtful*, and counts only among 2f+2. The driver sees it as a vote for a block that does not exist, and is given the polka whole. | Such a quorum shares f+2 seats with any other, so one of them is honest and remembers. | `protocol/src/quorum.rs` |
| A replica that has lost its log votes again once its group has committed a fresh random number that it has drawn, and then one more block. | The number did not exist before the log was lost, so neither did its block. The replica may have prevoted ahead at the next height, but cannot have voted above that. Models in `lab/spec` check this rule. | `admission.rs` |

### Two heights in flight

With both votes, a height takes three hops and two syncs: the proposal, the prevotes and the precommits. Between sites 30 ms apart that is longer than a tick.
So the next height begins before this one ends. The leader proposes the next block on top of its last when its tick's time comes. A replica that has locked on the
last executes the next on top of it, and prevotes. Only the precommit waits until the parent is committed.

```text
height h     propose ──► prevote ──► lock, precommit ──► commit
height h+1               propose ──► prevote ··········► lock, precommit ──► commit
height h+2                                               propose ──► ...
```

So a group that has been held up gains on the clock at once. Between near sites the parent is
committed before any of this is due, and nothing is done ahead.

**Tendermint's three rules do not change.** A prevote that is cast ahead is the replica's one prevote in round 0 of that height, and it has no lock there yet.
It precommits a block only on the parent that was really committed. No tick comes sooner either, since every precommit is still held until its tick is due.

**A polka still shows that a block is valid.** It holds the prevotes of f+1 honest replicas. Each had committed the parent, or was locked on it in round 0. Once f+1 honest
replicas are locked on a block in round 0, no other can have a polka at that height. So if the parent loses, its child has no polka. Those who prevoted
it have then spent their prevote of round 0, which can cost one more round.

What needs care is that a replica stays honest and able to vote, whenever it crashes:

| rule | what would go wrong without it |
| --- | --- |
| A prevote that is cast ahead has a record of its own, and a proposal is logged only when its height begins. | An ordinary record of the next height ends this one. The replica would lose its lock, and could not vote again at a height that may still need it. With one other replica silent, the region would halt for good. |
| A replica that has lost its log sits out one height after the block that holds its random number. | It may have prevoted there ahead, on a parent that then lost. A second prevote is evidence against it. |
| The leader proposes ahead only at a height that a vote on its disk has reserved. | After a crash it would not know that it may have proposed, and could propose a second block. That is evidence against it. |
| It proposes once. If another parent is committed, or it has restarted, it lets round 0 pass. | Two proposals for one round are evidence against it. |
| After a restart it proposes in round 0 of no height up to the fourth after its last record, unless that record says that it rests in a [pause](../docs/clock.md). Its first proposal after a rest is synced before it is signed. | If its parent loses, the proposal is never logged. A crash can then leave a record of that height with no vote in it. |
| Its mates refuse a block with the wrong parent, but do not accuse its proposer. | An honest leader whose block lost would be convicted. |
| It names only inputs that will still be in its mempool after the parent's commit. | A mate that lacks one could not fetch it, and would give up on the leader. An agency could arrange that. |
| The leader is charged for a late or unfair block when its height begins, even if it has been prevoted by then. | A leader that always proposed ahead could censor for ever. |
| Nothing is staged on a block that takes a checkpoint, which is one in a minute, or that adopts an amendment. | The checkpoint is captured at the commit, from a state that must not have moved on, and the next header may have to vouch for it. After an amendment the next block may be another roster's. |

A model in [`lab/spec`](../lab/spec/README.md) checks these rules with a restart between any two steps, and finds a counter-example when one is dropped.
It has no accusations, mempool or checkpoints, so the last four rules have only scripted tests.
