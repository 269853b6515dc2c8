# Model checking the clock's council

The old clock bred 80 bugs, most of them in rare orders of events. So the rules that replace it were
attacked on paper, and then searched at small size, while they were being built.
The two models took 8 s in all (46 s of CPU, on a busy machine). [M261](bugs/M261-a-council-that-sat-through-an-outage.md) tripled the first, to about 30 s.

## Four holes in the first rules

All four were found by reading the rules in order to model them. Each is now a flaw of a model, which
gives the counter-example, and the search with the mend is clean.

| hole | how it goes wrong | mend | flaw |
| --- | --- | --- | --- |
| A lease could shrink. | An entry's time need not rise. After one with an earlier time, a pause sets the mark below what the entry before had leased. A crew that holds that entry ends past the mark, and is ahead for good. | Only a motion shortens a lease. | `LeaseMayFall` |
| Levelling fed on itself. | A crew whose clock is 3 s fast is always ahead. After any change the mark is a lease away, so the clock leaps 3 s again and again. It takes no liar. | The clock leaps only to a crew that finds itself ahead. | `AnyoneAsksForLeap` |
| A planned change could stop the world now. | After a split of the council, its first proposer may lack a fresh frontier. The world then seems interrupted, and a change that is planned for the evening gives up the time from now. | A motion says whether its signers saw an interruption. | `OutageNotSigned` |
| A leaver could go too early. | The groups are whole before the council has handed over. If the leavers are destroyed then, the old council has no quorum to do it. | The amendment is complete only once the new council has made an entry. | `LeaverGoesEarly` |

A wrong guess: raising the mark whenever a lease shrinks also closes the first. But then a lying proposer raises it at will, and colluders race the clock.

## The rules

Consensus is taken as given, and one crew stands for all. `outage_s` is just under one step. A change is a pause, a resume, double speed or a catch-up.
All eight invariants hold in each search, but the one about outages is not checked with wrong clocks.

| search | steps | lease | motions | states |
| --- | --- | --- | --- | --- |
| outages and splits | 6 | 3 | 2 | 4,181,303 |
| the same | 4 | 2 | 3 | 3,553,363 |
| changes planned up to two steps ahead | 4 | 2 | 2 | 2,209,125 |
| entries that come late | 4 | 2 | 2 | 1,553,651 |
| a crew that falls behind | 6 | 4 | 1 | 1,639,774 |
| the same | 4 | 2 | 2 | 1,464,982 |
| colluders | 3 | 2 | 2 | 2,424,677 |
| the same | 7 | 2 | 1 | 7,081,662 |
| a crew's clock a step fast, or slow | 4 | 2 | 2 | 427,919 and 226,597 |
| the council's clock a step slow, or fast, for any entry | 3 | 2 | 2 | 1,498,045 and 2,143,675 |

Each of 24 flaws breaks an invariant.

The first invariants were too strong in three ways. Each was a counter-example, and is a limit of the design:

- A crew that has missed a change or a leap goes by its old schedule. It may take a total outage for a shorter one, by as much as it was ahead.
- A crew that has not heard that a catch-up was called off plays it, as far as its lease.
- A change that is carried while the council wrongly takes the world for interrupted gives no new lease until the next entry. At a higher speed the old one ends sooner.

One more limit follows from the rules. Colluders can have an outage played that is as long as a lease and two `outage_s` together.
A second was that a crew which is over `outage_s` behind stopped when the council fell silent. [Sightings](council.md#sightings) have ended that.

**Left out:** the faults are searched one kind at a time. There are no steps of a paused world, no two seconds of tolerance, no refusal for lateness and no founding.
A later change replaces all that was planned after it. Progress is checked only one entry ahead.

## The seats

Two honest seats stay, one changes hands, and one lies. A height has one round.

| search | heights | states |
| --- | --- | --- |
| the newcomer joins, and the old council's keys leak afterwards | 3 | 995,650 |
| the newcomer has joined, and any two disks are lost | 2 | 1,760,001 |

Each of six flaws breaks an invariant. Three heights with a lost disk had passed eight million states when the search was given up.

One limit has a test of its own. An empty disk cannot tell that a council has been replaced. So a quorum of retired keys can show it a forged
entry with its nonce, and it may then vote twice. Groups have the same limit, and the same cure: destroy a leaver's key.

**Left out:** the handover that goes ahead after 30 s without a newcomer, which then counts as one of the council's faults.
