# Trying to break the one vote

**Problem.** Among four seats, round 0 can do with one voting step. That takes away Tendermint's rule that a lock needs a polka, and with it the published proof.
Much else leaned on the polka too: the proofs of inputs, the clock's levelling, and the rule for old disks. So the rules were searched before they were built, by someone who did not build them.

## The model

`lab/spec/src/one_vote.rs`, which [has been removed](two-votes.md) and is in `e46d6d56`, is one height. The liar signs everything. Any timeout may run out at any moment, and any seat may take one vote or two.
A block is *seconded* if it has the leader's proposal and a follower's prevote, both of round 0. A lock that rests on that *pair* is *lone*.

Progress is asked of every state. The fourth seat falls silent, the other three restart with only their logs, every proof of an input has lapsed, and a pause has come before the tick.
They must still leave round 0, one must propose a block that all three prevote, and any precommit must have a frontier that levels the clock.

| liar | besides | rounds, blocks | states |
| --- | --- | --- | --- |
| leader | | 2, 3 | 389,344 |
| leader; follower | | 3, 2 | 5,005,364; 1,392,296 |
| leader; follower | a follower's restart or lost disk | 2, 2 | 165,880; 48,144 |
| follower | the leader's restart or lost disk, or a retired key | 2, 2 | 48,144 |
| leader; follower | a follower's old disk | 2, 2 | 4,453,754; 786,652 |
| follower | the leader's old disk | 2, 2 | 883,738 |
| nobody | two lost disks, and the leader's or a follower's is trusted (the suite has one round) | 2, 2 | 12,359,410; 11,137,332 |

None forks or halts. Each of these changes does, in so many steps:

| forks | steps | halts | steps |
| --- | --- | --- | --- |
| a follower locks alone after prevoting nil, or another block | 9, 9 | it precommits without prevoting | 3 |
| a seat locks alone after leaving round 0 | 10 | a lone lock never ends, or outlasts a polka | 5, 5 |
| the lone lock is not logged | 10 | a seat leaps from round 0 without prevoting | 5 |
| it ends with no rival seconded, or on one follower's prevote | 9, 8 | round 0's prevote is forgotten | 5 |
| it ends on a doubtful prevote, or a proposal of another edition | 10, 10 | a seconded block is not proposed again | 5 |
| a pair ends locks as a polka does | 8 | a pair does not vouch for inputs, or is no frontier, which halts reads | 5, 5 |
| a leader proposes again after a restart, or from a doubtful disk | 11, 11 | the leader locks before it is seconded | 4 |
| one that has rejoined proposes where it may have proposed ahead | 11 | a trusted disk proposes at the open height, or at one that had not begun | 6, 6 |

**Rules that gave no counter-example.** A doubtful disk may lock alone. The leader may do so after prevoting nil. A pair need be kept only until its holder locks on a polka.

**What the pair replaced.** At first the leader too precommitted at once. Its lock then has one signer, whom nobody can tell from a liar, and with a mate silent no rule can end it.
That took four more mechanisms: inputs' proofs in the log, two votes for blocks whose proofs can lapse, committing neighbours' closings, and signed leases for pauses.
A pair has f+1 signers, so an honest seat has checked the inputs and has seen the tick's time come. The price is that the quickest certificate needs all three followers.

**Left out.** Progress is a predicate on a state, and not a run with timers, so its counter-examples show that a rule is needed only as far as that predicate is true to the code.
There is one height and one mishap. Time, executing, siblings and the holding back of precommits are absent. A change of seats appears only as a retired key, since a height has one roster.

## Against the code

**Liars.** `divide` gives its mates up to three blocks, in any round, and other votes to each. `confide` gives one block to only some, and is never convicted. Both keep their
certificates from their mates, and show them to neighbours and clients. While a lock of round 0 is at stake, the simulator kills or cuts off its holder or a mate. Beside `confide` it also spoils a disk.
The judge counts a block as certified once the liars could complete its certificate. `random_first_rounds.rs` has a liar that also hands round all that it has overheard, beside an old disk.

| | simulator seeds with these liars | random stories | runs of the witness, 170 s each |
| --- | --- | --- | --- |
| while the code changed | 2,750 | 11,500 | 6 |
| as it became the default | 1,500 | 4,000 | 1 |

None forked, halted or answered wrongly. The witness (seeds 95000 to 95007, but for 95004) was given these two lies in place of its own, and had no gRPC. Three seeds failed otherwise:

- 23000000000034: the council's newcomer was the liar, and took its seat 2 ms before the judge asked for the next bill.
- 23000000002035: a backlog of commands was still draining, as in G303.
- 30022000000001041: chains waited to merge with a server dead, and their batches came only when they were sent again. The cause was not traced.

That means something only if the liars can win. With one rule dropped, so many of 150 seeds failed:

| a lone lock ends though the leader has not lied | no prevotes end it | a seconded block is not proposed again |
| --- | --- | --- |
| 11 fork | 18 halt | 88 halt |

**Reading found what the searches did not.** All are mended, and `lab/planted/one-vote.toml` has a bug for each rule.

- A pair first held the follower's precommit, which could then leave before its tick was due. It now holds the prevote.
- A trusted disk may have proposed at three heights. This reader had advised two, since the model has one height, and cannot count them.
- A pause was confirmed on a quorum's word, though a liar and the fourth server could now level the clock.
- A replica that heard too few voters abstained, and never timed out. A request to rejoin that was out of date, as `trust-disk` leaves one, then halted a group with a mate down.

**What is inherent.** If the leader gives two followers different blocks, and the third has lost or doubts its disk, either block may be certified. The group then stays halted until that disk is trusted,
even if the liar is repaired. With two votes it would go on. And a liar needs only one server that has missed a pause to move it, where it needed two.

**Changed tests.** Those of `restarts`, `traffic`, `vote_set`, `pauses`, `halts`, `slow_disks`, `outages` and `shares` were read, and are as strict as before. A seat that a story runs alone takes two votes unless the story says otherwise.
Counting a wrong parent apart from a false block loosened three assertions. Two are restored, and the one in `chains/town.rs` now allows a wrong parent.

## The published protocol

Abraham, Nayak, Ren and Xiang show that two steps are possible exactly when n ≥ 5f−1 (arXiv:2102.07240). **The paper itself could not be read here.** This comparison rests on its abstract, on Xiang's post
"2-round BFT SMR with n=4, f=1" at Decentralized Thoughts, and on the abstract of Kuznetsov, Tonkikh and Zhang (arXiv:2102.12825), who found the same bound.

| | published | Baton |
| --- | --- | --- |
| seats and quorum | 5f−1 and 4f−1 | 4 and 3. With 3f+1 seats, f = 1 is the only case that meets the bound |
| one step in | every view | round 0. Later rounds are Tendermint's |
| only one signed block is seen | it must be proposed again | its lock stands, and it is proposed again |
| two are seen | the leader lied, so the timeouts of 4f−1 others are awaited, and a block with 2f of them is kept | the leader lied, so the followers' prevotes decide, and a block with two against it is ruled out |
| who applies that | the next leader and each voter, from a set of timeouts | each holder of a lock, from votes that are repeated |
| the leader's own vote | at once | once it is seconded |

The middle rows are one rule: of three followers, either two are for a block or two are against it. The post assumes that honest seats never forget, and that a valid block stays valid for everybody.
Every other rule above is there because Baton can assume neither.
