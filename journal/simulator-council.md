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
