# Two votes only, and what becomes of a stored lone lock

**Problem.** [The one vote](one-vote.md) let four seats precommit without a polka. It was already off by default, since it could halt a group ([K41](bugs/K41-two-proposals-and-a-reboot.md)).
But no signature showed whether a server used it, so every world paid for it. A leader's proposal and one prevote *seconded* a block, which could move the clock ([K30](bugs/K30-a-liar-and-one-fast-clock-level.md)) and vouched for its inputs.
A pause was final only if all four servers answered. And a leader could never propose an input that it had not proven, which a faster handoff needs.

**Decision.** The option is gone, with `Message::Seconding`, `Frontier::Seconded`, the clock's exception for it, the rule that everybody prevotes in round 0 and repeats that, and the rule that a replica out of touch backs no block.
A pause is final on the word of 2f+1, as in larger groups. `--one-vote` is still read, and logs that it has no effect: to refuse it would stop a service in the middle of an upgrade.

**Cost.** Those who used the option lose a tick in each handoff between groups 30 ms apart. In made-up time the worst tick lag stays 15 ms at a round trip of 30 ms, and rises from 35 to 85 at 70.

## Stored lone locks

Format 9 always voted once, and format 10 did if asked. A killed server may hold a *lone lock*: a precommit of round 0 with no polka. It may be part of a certificate that a client has seen.
The lock has the block, but not the agencies' signatures on its commands, and those may be nowhere else.

| option | verdict |
| --- | --- |
| Refuse the disk, and have the old program finish the height | It strands a killed world whose old program is gone, or whose group was halted. |
| Drop the lock | The model forks in 9 steps. |
| Keep it as an ordinary lock, and do no more | Safe. But two holders, or one beside a dead server, halt the group for good: nobody else can check the block. |
| Let f+1 precommits vouch for a block, in every world | Sound, and it needs no case for old worlds. But one holder beside a dead server still halts, and so do rival locks. |
| Convert all of a group's disks together | Agencies do not share disks, and one may be dead. |
| **Three rules, only in editions before format 11** | Chosen. They are in `agreement/lone_lock.rs`, and use ordinary votes. A world leaves them behind with its first amendment after the upgrade. |

A lone lock binds, and its holder proposes that block (L1). A precommit of round 0 and a second seat's signature vouch for the block's inputs (L2).
The lock ends on another block's polka, or once the leader has proposed twice and both other followers have prevoted another block in a later round (L3).

L2 is sound only while an honest leader proposes nothing unproven. **So a leader must never do that in an edition before format 11.**

**Wrong guesses.**

- L3 first took a prevote of any round as dissent. The scripts and 300 random storms passed. The model forked in 10 steps: a follower that prevoted the rival in round 0 can still precommit our block there, on a polka.
- The second signature was first looked for in the vote set, which keeps one vote in a slot. A liar can fill its slot with another, marked doubtful so that it proves nothing. So `LoneLocks` hears every vote itself.
- The ban on a doubtful leader's proposal in round 0 cannot go where there may be lone locks. Its second proposal would pass for a lie, and the model forks in 12 steps.

**The clock.** A lone lock is no frontier. After an outage each holder's own clock stands at its lock, so it sends its precommit. Three make a commit.
Two make a mate prevote before its time, unless it may have told a director that it backed nothing so far, and the polka levels the clock. Otherwise the block is decided after the resume.

**On real disks.** Four servers of `e46d6d56` ran with `--one-vote`. Some were frozen so that one, two or three took a lone lock, and then all were killed. The new program was started on all four disks, or without the leader's, or without another.
All ten cases went on and took a command. Three of them came back from an outage. With one holder and the leader gone, a snapshot failed until the resume. To mend that, one precommit and a proposal would have to level the clock, which is K30.

**What is left.** A height at which the leader proposed twice, beside a lost or doubtful disk, still needs `baton trust-disk`. K41's file shows that no rule can mend that.

## The model

`lab/spec/src/height.rs` replaces the model of the one vote. It has four seats, a liar, and one disk that is wiped or rolled back. It asks for agreement, proven inputs and progress in every state.

| height | states | result |
| --- | --- | --- |
| two votes, two rounds, a spoilt disk | up to 1.1 million | sound |
| two votes, three rounds | 1.2 million | sound |
| lone locks, two or three rounds | up to 3.7 million | sound |
| lone locks, a spoilt disk | up to 3.8 million | no fork. It halts in 5 or 6 steps if the leader lies, which is K41 |
| lone locks, a restart that loses the leader's proposal, or a trusted disk | | sound |

As first written it was weaker than the model that it replaced, which only a later reading showed. It lacked a lying follower over three rounds, the unsynced proposal, a trusted disk and proposing ahead. Those are back, each with the old model's flaw.
The old model's retired key did nothing unless its flaw was set, so that case is a script instead, with a planted bug. So is dissent that is heard after a leap to round 41. A pause's levelling is not modelled, since a lone lock is no longer a frontier.

**Bets.** In an edition of format 11 the model's leader may propose a batch that has no certificate. That is sound with every mishap. It takes in an unproven batch if the edition is older, or if two prevotes vouch, and halts if later rounds bet.
`lab/spec/src/notices.rs` asks the other question, whether the neighbour's liar can make a bet lose. It cannot, and each of eight conditions has a counter-example of 7 to 15 steps. Time is only an order there: it assumes that honest messages beat the timeouts once the bet is made.

Each flaw gives a counter-example. It has one height and no clock, and its progress is a lap of calm rounds without timers.

## Tests that were changed or removed

| before | now |
| --- | --- |
| `one_vote.rs`, `lone_locks.rs`: how a lone lock binds, ends, is rewritten and is proposed again | The same faults in `lone_locks.rs`, on a disk with format 10's records. Dissent is of round 1, as L3 asks. The block without proofs is now tried for five sets of holders, with each seat gone. |
| The same files: when a lone lock is *taken* (five tests), and the form of a seconding (two) | Removed with that code. What two signatures vouch for is in `a_block_needs_no_proofs_only_with…` and `a_forged_vote_says_nothing…`. |
| `a_lone_lock_that_a_pause_overtakes_is_a_frontier…` | Reversed, as K30 asks: it moves no clock, its precommit is held, and it is decided after the resume. |
| `a_replica_that_hears_only_one_mate_gives_it_nothing_to_move_a_pause_with`, `a_liar_and_one_fast_clock…`, and K30's expected failure | `a_liar_and_one_early_vote_move_no_clock`: no frontier can be made of two signatures. |
| Three tests of trusted disks and old requests to rejoin | Moved to `doubts.rs`, with two votes. |
| `final_pauses.rs`, and the client's four tests of a final pause | A quorum is enough. So they check that the server which may have backed a block does not rule it out, and the client's four troubles strike beside a dead server. It now takes two votes beyond a pause to have a region named. |
| `random_first_rounds.rs` | The same 300 seeds run twice: with two votes, and from random lone locks, which must still be outvoted ten times. |
| `random_heights.rs` | Its excuses for lone locks are gone. The seeds of the one vote run in a world of format 10. |
| The one-vote halves of `pauses.rs`, `traffic.rs`, `measured.rs`, `slow_disks.rs` and `outages.rs` | Removed, or run with two votes. |
| `restarts.rs`, `vote_set.rs`, `traffic.rs`, the store's `halts.rs` | They no longer expect a prevote of round 0 to be cast, repeated or kept in later rounds. |
| The simulator's seeds with `divide` and `confide` | The same seeds and draws, with two votes. K41's test is unchanged. |
| `lab/planted/one-vote.toml` | `lone-locks.toml` has those whose rules remain. |

**A second reader** compared the tests of a final pause, and those in `random_*.rs`, `pauses.rs`, `restarts.rs`, `traffic.rs`, `vote_set.rs`, `measured.rs`, `slow_disks.rs` and `outages.rs`. Each is as strict for two votes, and `random_heights.rs` is stricter.
`doubts.rs` was not compared. No test of a final pause, old or new, had a change of members, and that hid [M1260](bugs/M1260-a-new-roster-plays-past-a-final-pause.md).

**Another second reader** compared `height.rs` and `lone_locks.rs` with the model of the one vote at `e46d6d56`, case by case and flaw by flaw. **Against forks they are as strict,** once the first gap below was closed.
They are stricter in that a mishap may strike any seat, and a doubtful disk may have any prefix of its log. Each old flaw whose rule remains has a flaw or a script. **For progress they are not quite,** because the rules themselves give less.

| the old model | now |
| --- | --- |
| Over three rounds anything could be proposed beside a lying follower. | That follower had been seat 3, which never proposes. Seats 1 and 2 are added, and are sound. |
| With rival locks, a lost disk and the lying leader gone for good, a trusted disk let the three go on. | The model asks only whether they go on unaided. The new script `different_lone_locks_beside_a_lost_disk_end_once_its_operator_has_it_vote` shows that **they now stand** until the leader is back or the operator accepts a loss. A trusted disk follows two mates that agree, and its prevote for no block no longer ends a lock. That is the safer side of K41, since it may have backed either block. |
| A pause could be levelled with every lock. | Given up for K30, as said above. |
| Any one of four seats could be silent beside a trusted disk. | Only the last is, whose disk is lost too. |

## Trial runs

- Eleven pauses were called final on real processes, beside a liar whose clock was up to 5 s fast. In eight of them a mate was dead, or one or two were cut off from all but the liar. None moved. As a control, three servers were cut off four times: the group was named each time, and the pause moved.
- Ten worlds of `e46d6d56` were killed while three agencies spawned vehicles at the borders, six of them with `--one-vote`. Nine came back without one server. All took a command, had each of 1,035 confirmed spawns once, and convicted nobody.
- The 21 drills of lies, crashes, the clock and amendments passed, and among them those of `divide` and `confide`.
