# The simulator on the council's clock

The old judge could demand little of the clock, since rival schedules might rightly be in force at once. With [one ordered log](council.md) there is one truth, and the judge can rebuild it.

## What is judged

- **The log** (`judge/ledger.rs`) is put together from every entry that an honest server holds after a turn, or a client takes. It does not call `ClockEntry::next`, so a bug there is not repeated in the judge.
- **A split** (`judge/split.rs`). In a storm any stall may have another cause, so "a group with its quorum and its lease plays on" is judged in a plot of its own, with one split of 18 to 78 s and no other fault.
- **Levelling.** The director used to hurry the clock to a region that was ahead. It now waits until none is, as a clock that runs would hide a council that never levels.
- **The council's votes** are watched on the wire like the regions'.

Five lies take a seat on the council. They begin in two of five storms and calms with a clock, on as many seats as the groups bear.
Their dice, and those of the lease, are set aside, so that a seed keeps its other faults.

The simulator needed one new limit on faults. A server that has left a group counts as one of its f until the council has changed hands too, as `baton amend status` says.
Without that, seed 3000502037008 halted for good: power cuts kept the council from making an entry while a region changed a seat, and its seven old seats then had three faults.

## Tests that were changed

| before | now | why |
| --- | --- | --- |
| `Client::submit` dropped its error | It fails the run | The director signs only with agencies whose seats the client knows. |
| Any refusal of a change was excused just after a storm | Only "another came first", "no decision was heard", and "it is running" for a resume after an outage | The last is true when the servers had stopped for want of a lease, and the council renews it first. |
| No client may be told that a running world stands | The same, unless more than f servers lie or are within a second of their lease's end, or a client has been shown a newer entry | Leases are new, and a liar may be the first to show a true entry. |
| R30's deposing: four seeds | The same four, in up to 50 takes of the network's luck | Any new message steers a seed. |
| L52: seed 10096007187 | A script in `lab/drill/tests/leaders/lateness.rs`, with a control | The seed no longer reached the bug, and neither did its takes. |

The director's notice for a pause in a calm is still 600 ms.

## Wrong guesses

- **Liars were deaf.** A liar dropped every message for a region in which it had no seat, and the clock's travel as region 0's. So it would have stopped at the end of its first lease.
- **"No server stops its clock in a calm"** failed at once, for servers that have no seat. They have no peers, and play nothing.
- **A wait of 2 s for a lying leader** looked like the known reset of that wait by each change of the clock. It was [M220](bugs/M220-a-vote-taken-for-a-pause.md).

## Planted bugs

All eight were built into one program behind a switch, and each was run by itself.

| bug | seeds that failed | the first, by what |
| --- | --- | --- |
| a council's quorum one short | 4 of 150 | two entries at one height |
| a seat forgets its votes in a crash | 24 of 150 | two signatures in one slot |
| a proposer's motion is not verified | 15 of 150 | a decision that f+1 agencies never signed |
| a proposer's time is not checked | at least 1 of 150 | an entry with a false time |
| a late motion takes effect in the past | 65 of 150 | another time for a tick that was due |
| the clock never leaps | 2 of 48 | a region stays ahead of the clock |
| a server plays on without a lease | 1 of 48 | a tick that no entry has leased |
| a server takes the council's silence for an outage | 1 of 48 | a client is told that a running world is interrupted |

## Sweeps

The aim was 20,000 new seeds with a clock, and 7,283 ran, on a machine that was busy. Most ran before M220 was fixed, and all before [one copy at a time](one-copy.md) and the links to the council.

| kind | ran | failed |
| --- | --- | --- |
| 10^10 | 5,843 | 10502007085 and 10501002685 (M220); 10502000012 and 10502002028 (the judge, on servers with no seat) |
| 3×10^12 | 792 | 3000501000241 (the judge, on an entry that a liar showed first); 3000502037008 (the operators, above) |
| those two, plus 10^13 | 648 | none |
| without a clock | 750 | none |

Seed 10501002685 was not traced. It fails just before M220's fix, and passes after it.
The standard seeds then found [M221](bugs/M221-a-wait-called-off-for-ever.md).
After its fix 1,488 more seeds of 10^10 ran, and two failed: 10502054148 ([G205](bugs/G205-a-wait-for-another-agencys-entity.md)) and 10502068086 ([G300](bugs/G300-a-turn-that-ran-away.md)).

### On the rewritten commands

20,800 new seeds with a clock ran, from 10503100000. The code changed meanwhile, so only 4,000 of them ran on the last row's. Each seed ran once.

| code | 10^10 | plain | 2×10^12 | 3×10^12 | failed |
| --- | --- | --- | --- | --- | --- |
| with G205, G300 and M280 fixed (a00c9e6c, and acbd2eda) | 9,200 | 2,000 | 680 | 300 | 1 |
| with the first fix of O21 (6c113108) | 2,000 | 400 | 120 | 90 | 2 |
| that, with G301 fixed | 1,600 | 200 | 80 | 60 | 0 |
| aeda9600 | 4,000 | 900 | 440 | 255 | 4 |
| that, with G302 fixed | 4,000 | 800 | 400 | 240 | 2 |
| in all | 20,800 | 4,300 | 1,720 | 945 | 9 |

All but the first 3,200 with a clock had the stricter judge of [M281](bugs/M281-an-excuse-from-servers-with-no-seat.md).
An earlier sweep, on 1e5f786f, was stopped before it gave its count. It had got as far as seed 10503002095, and found the first two below. No seed showed a fork, lost data or a command with a wrong outcome.

| seed | what happened | state |
| --- | --- | --- |
| 10503001901 | a command for another agency's entity stayed open | G205 again, fixed |
| 10503002095 | the director raced its own motion | [M280](bugs/M280-a-director-that-raced-itself.md), fixed |
| 10503108887 | a wanderer was only ever awaited | [G301](bugs/G301-awaited-where-it-never-returns.md), fixed |
| 2000503100783 | an expired command was never answered | [G302](bugs/G302-an-expiry-that-was-never-told.md), fixed |
| 3000503100317, 3000503100461 | a backlog drained too slowly | [G303](bugs/G303-a-backlog-on-a-tiny-budget.md), **open** |
| 10503115766 | one command was left after 35 s of steady answers | looks like G303. It passes since G302's fix, probably by luck |
| 10503112908 | a lying leader was awaited twice | [G304](bugs/G304-a-wait-restarted-by-another-region.md), fixed after these sweeps |
| 10503119507 | an honest leader was deposed in a siege | R30, **open**: it passes with `--demanded-links` |
| 10503116601 | a client was told that a running world is paused | [M282](bugs/M282-paused-before-the-regions-had-heard.md), fixed after these sweeps |
| 10503120789 | an honest leader was deposed in a calm | [G305](bugs/G305-a-leader-deposed-at-a-pause.md), **open** |

**M282.** A pause was certified at 1.58 s, but only a liar held the certificate, and showed it to a client. Power cuts then kept it from every honest server, and the regions played on.
The refusal at 4.79 s was true of the log, and false of the regions. The judge excuses that for 3 s after the entry was shown. The client was changed, and not the judge.

**G305.** A calm with one forger. A pause at tick 56 came into force at 6.32 s. Some 90 ms later all four servers of region 2 gave up on height 56, though each had the block, and the leader lost its seat.
The guess is that its block, built just before, reached past the pause. It was not traced. It is not R30, and it fails on a00c9e6c too.

The first fix of G302 ended copies by the tick that had been read, which already counts the block whose answers are being taken. It could have dropped a success. It passed every session test, and was caught by reading.

## A second reader's verdicts

The reader wrote none of these changes, and judged them by their diffs and the runs named.

| change | verdict |
| --- | --- |
| `Client::submit` fails the run | Stricter. |
| Only three refusals are excused after a storm | Stricter: any refusal was excused before. |
| The excuses for "a running world stands" | The one for a newer entry is sound. The one for leases was **too wide**, as servers with no seat counted. That is M281, now fixed. |
| A leaver counts as a fault until the council has changed hands | Fewer faults than before, so **weaker**, but it is the limit that operators are given. No test now shows what happens beyond it. |
| R30's deposing in up to 50 takes | Sound. It demands the same of 200 runs, where it did of four. It no longer shows that the four seeds themselves fail. |
| L52 as a script, with 10 to 15 ms in place of 16 to 22 | Acceptable for an open bug: the control comes first and fails under another message, so the test cannot pass for the wrong reason. But it is **thin**. By its author's figures only 15 ms shows the bug, and 16 ms fails the control, so the range was fitted to the result. A shift of 1 ms in the allowance would hide it. |
| Seed 1000076008038 moves to `ON_SMALL_LINKS` | Right by the rule for R30: on acbd2eda's simulator it needs a larger link as drawn, and passes on the demanded ones. It is **weaker** all the same. The test of drawn links stops at its first failing seed, so this one no longer runs on them. L30 keeps its unit test, its planted bug and its other seed. |
| `write_ahead` in `session/one_copy.rs` lets `StopWaiting` leave unwritten | Sound, since that order has no effect on an entity. It now checks every copy in a list, where it checked the first. |
