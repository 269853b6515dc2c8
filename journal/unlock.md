# A quorum that holds no lock ends an overdue entry

## The problem

An entry of the council dates its change. If the council halts while it votes, the entry may be committed long after that time, and the ticks between are played at once ([M713](bugs/M713-a-late-change-of-speed-leaps.md)).
That cannot be helped if some seat may hold the entry's certificate. But the seats also kept it when none could: if its polka had come in time, if a seat refused fresh entries, or after eleven failed rounds.
They tried to learn whether a certificate existed by trying fresh entries, which shows that only when it works.

## The rule

The seats now say it. One that holds no lock precommits the value `UNLOCKED` where it would have precommitted nothing. A quorum of those in one round is an *unlock*, and is passed on like a polka.

- An unlock ends every lock from its round or before, and proposers repeat no polka from those rounds. A later polka of another entry ends a lock too.
- A seat votes for an overdue entry only if it is locked on it, or has given way.
- It gives way, for good, when two rounds at least 2 s apart have each brought a quorum's precommits, and no unlock has ended the entry.

Tendermint's first form unlocked on a polka for nothing, since its locked seats always prevoted their lock. Here a value of its own is needed, because stored votes for nothing were also cast by locked seats.

**Safety.** Let an entry be certified in round r. Every quorum then has an honest seat that locked on it in r. Take the first moment at which one of those loses that lock.
It needs a polka of another entry after r, or an unlock from r or later. Either holds a vote that one of them cast with no such lock, in r or later, which is a contradiction.
Doubtful votes count as in any quorum. A trusted disk never says `UNLOCKED`, since it cannot know. Setting aside is only a vote for nothing.

**Progress.** An entry that is not overdue is prevoted whatever unlocks there are, so those rounds are Tendermint's with fewer locks. For an overdue one, take an honest proposer once messages are timely.
If its unlock covers every lock, it sends that first, and all prevote its fresh entry. Otherwise it repeats the last polka, which every honest seat then holds, and to which each gives way within 2 s and two rounds.
A seat votes in a round before it skips on, so each round has a quorum's precommits. Fresh entries can be overdue in turn on very slow links, but after 10 s the motion is refused, and that entry dates nothing.

**What is left.** A seat gives way only while those that have told it that they are unlocked are no quorum. With 3f+1 seats, that leaves f+1 who may have precommitted, and f liars among the rest complete the certificate.
That is the run which no protocol can tell apart. A liar can bring it about only beside a seat that is locked, or is silent for those 2 s.
Councils of other sizes have a larger quorum, so with five seats two locked ones keep the entry, though a certificate needs three honest ones. A smaller unlock would miss the two guides of a trusted disk, and so could fork.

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

These tests in `crates/server/tests/node/late_changes.rs` were changed:

| test | change |
| --- | --- |
| `an_overdue_change_whose_polka_came_in_time_is_said_to_be_late` | The same faults. It is now `..._is_dated_afresh_if_nobody_locked_on_it`, and demands that no due tick changes. |
| `a_council_that_needs_its_locked_seat_decides_within_15_s_of_the_end_of_a_storm` | It is no longer expected to fail. |
| `a_seat_that_is_locked_on_one_entry_and_has_the_polka_of_another_does_not_halt_the_council` | It also loses unlocks and one seat's early precommits. Otherwise the lock ends in round 0, and the case is never reached. |

The simulator's judge of precommits takes `UNLOCKED` for a vote for nothing.
