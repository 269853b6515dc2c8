# A quorum that holds no lock ends an overdue entry

## The problem

An entry of the council dates its change. If the council halts while it votes, the entry may be committed long after that time, and the ticks between are played at once ([M713](bugs/M713-a-late-change-of-speed-leaps.md)).
That cannot be helped if some seat may hold the entry's certificate. But the seats also kept it when none could: if its polka had come in time, if a seat refused fresh entries, or after eleven failed rounds.
They tried to learn whether a certificate existed by trying fresh entries, which shows that only when it works.

## The rule

The seats now say it. One that holds no lock precommits the value `UNLOCKED` where it would have precommitted nothing. Enough of those in one round are an *unlock*, which is passed on like a polka.
They are enough when the other seats and the liars are no quorum. That takes a quorum, except in councils of 8, 11 and so on, where it takes one seat fewer.

- An unlock ends every lock from its round or before, and proposers repeat no polka from those rounds. A later polka of another entry ends a lock too.
- A seat votes for an overdue entry only if it is locked on it, or has given way.
- It gives way, for good, when two rounds at least 2 s apart have each brought a quorum's precommits, and no unlock has ended the entry.

Tendermint's first form unlocked on a polka for nothing, since its locked seats always prevoted their lock. Here a value of its own is needed, because stored votes for nothing were also cast by locked seats.

**Safety.** Let an entry be certified in round r. Every quorum and every unlock then has an honest seat that locked on it in r. Take the first moment at which one of those loses that lock.
It needs a polka of another entry after r, or an unlock from r or later. Either holds a vote that one of them cast with no such lock, in r or later, which is a contradiction.
Doubtful votes count as in any quorum. A trusted disk never says `UNLOCKED`, since it cannot know. Setting aside is only a vote for nothing.

**Progress.** An entry that is not overdue is prevoted whatever unlocks there are, so those rounds are Tendermint's with fewer locks. For an overdue one, take an honest proposer once messages are timely.
If its unlock covers every lock, it sends that first, and all prevote its fresh entry. Otherwise it repeats the last polka, which every honest seat then holds, and to which each gives way within 2 s and two rounds.
A seat votes in a round before it skips on, so each round has a quorum's precommits. Fresh entries can be overdue in turn on very slow links, but after 10 s the motion is refused, and that entry dates nothing.

**What is left.** A seat gives way only while those that have told it that they are unlocked are too few. The others may have precommitted, and f liars among the rest complete the certificate.
That is the run which no protocol can tell apart. A liar can bring it about only beside a seat that is locked, or is silent for those 2 s.

## Councils of 8 and 11

At first an unlock took a quorum in every council. Two quorums of 3k+2 seats share one seat more than they must. So three locked seats of eight kept an overdue entry, though three and two liars are no quorum of six.
No council has five seats, but eight or nine agencies have eight, and eleven have eleven. That was a wrong answer which the limit's argument did not cover.

| option | verdict |
| --- | --- |
| List it as a known wrong answer | Not needed. |
| Seat only seven of eight | It changes who sits in stored worlds, and an upgrade would become a change of seats. |
| Five of eight only keep seats from giving way, and end no lock | The five and the three would then refuse each other's entries for ever. |
| Five of eight unlock, and nothing else changes | Three guides may have locked while the other five said `UNLOCKED`. If three of those lose their disks and are trusted, they follow the guides, and certify what was unlocked. The model finds that. |
| **Five of eight unlock, and a trusted disk needs four guides** | Chosen. `trust-disk --council` then needs four surviving disks of eight and five of eleven, which is one more than before. A world in which each group has kept f+1 disks has as many. |

## Options

| option | verdict |
| --- | --- |
| Also set aside a polka that came in time, and keep the fair try | Thought through. It closes that one case, and still gives way after eleven rounds, or when a seat dies after saying that it had not locked. |
| Count the precommits for nothing | They speak of one round, and a seat may be locked from an earlier one. |
| An unlock drops the polkas that it covers | A liar shows its unlock to one seat just before each prevote, and locks another with its own, for ever. |
| Give way only until the next unlock | The same attack. |
| **The unlock** | Chosen. It costs no message in a calm height, and no new record in the log. It also ended [S1002](bugs/S1002-overlooking-is-slow-after-a-storm.md). |

## Checks

[The model](../lab/spec/src/unlock.rs) has a liar over three rounds, or two trusted disks over two. It is sound in 245,614 and 35 million states, and the second search is run only by hand. It forks if a locked seat says `UNLOCKED`, if an earlier unlock ends a lock, or if two seats make one. Progress is argued and tested, and not modelled.
With five seats, which stand for eight, it is sound over two rounds with a liar, and over one with two trusted disks.

`crates/server/tests/node/unlocks.rs` plays storms of lost votes and restarts on councils of 4, 7, 8, 10, 11 and 12. A liar in each group backs any vote to one seat, and shows one seat each unlock that it can complete.
Whatever the liars could certify counts as certified. No height may have two entries, none may be unlocked, and the council must then decide two motions in 30 s while they go on lying. It has no doubtful or trusted disk, and no change of seats.

An unlock is not logged. A lock that it has ended leaves the log with the seat's next vote, which is synced before it is sent. A restart in between brings back the lock, which is safe, and the next repeat ends it again.

These tests in `crates/server/tests/node/late_changes.rs` were changed:

| test | change |
| --- | --- |
| `an_overdue_change_whose_polka_came_in_time_is_said_to_be_late` | The same faults. It is now `..._is_dated_afresh_if_nobody_locked_on_it`, and demands that no due tick changes. |
| `a_council_that_needs_its_locked_seat_decides_within_15_s_of_the_end_of_a_storm` | It is no longer expected to fail. |
| `a_seat_that_is_locked_on_one_entry_and_has_the_polka_of_another_does_not_halt_the_council` | It also loses unlocks and one seat's early precommits. Otherwise the lock ends in round 0, and the case is never reached. |

The simulator's judge of precommits takes `UNLOCKED` for a vote for nothing.

A second reader found that list complete, and each test as strict. The first two demand more than before. The third loses more messages, and keeps its demand.
