# Spreading the council's entries

**Problem.** Each entry went whole down every link at once, and so did each proof of a lie. At full size, 800 servers have about 35 contacts and 26 clients each, and an entry has 4.5 KB.
That is 220 MB for one renewal. An agency of 67 liars made at least nine entries, and 67 proofs on 28,000 links are 1.9 million messages more.
The world's typical handoff rose from 135 ms to 250 at each renewal ([L3621](bugs/L3621-each-renewal-delays-the-world.md)), and to 1,365 beside the liars ([L3620](bugs/L3620-convictions-slow-the-world.md)).

**The least that will do** is one copy of an entry for each reader, and one copy of a proof for each mate of the liar and each seat.

## The rules

They are in `crates/protocol/src/clock/spread.rs`.

- **Push what cannot wait.** An entry's *gist* is the hash of its schedule, motions, editions, standing order and named recorders. Each server tells its contacts its rank, its gist, and when its entry runs low,
  which is two renewals and a second before its lease ends or it would lapse. A contact that is behind is sent the entry unasked if its gist differs, if its entry has run low, or if both sit on the council.
  So a pause, an amendment and a named recorder travel as they did, and so does the end of a hold or of an interruption. A log that was rolled back has other motions, so it is pushed, and noticed as soon as before.
- **Offer the rest.** A server makes one offer in 50 ms, to whichever contact has waited longest, and repeats it until that contact says that it has the entry.
  A client needs no new message: each answer about the time, which comes every two seconds, has the rank. Only the council's seats still send their clients every entry, since directors and recorders wait for those.
- **Fetch from one source.** The reader asks the source that it asked longest ago, and the next after 500 ms. So each liar can keep an honest source waiting once.
- **Proofs** go at once to the liar's mates, and with the heartbeats to the seats, until the council has logged them. The entry tells everyone else. A server whose proof is not logged in 10 s shows it to all its contacts.
  The council makes an entry for proofs 500 ms after the last, not 100, and takes 32 in one, not 8.
- **A status** leaves out the evidence if the client names its digest. A recorder surveys only its own regions' servers, and the seats.
- **Requests for an entry** are rationed: an agency's clients, or a seat that asks to rejoin, get 32 in a row and then one in four seconds. Neither a rejoin nor a recorder that awaits consent is in the gist, so no one agency can have an entry pushed again and again.

## What it gains

These are counts in made-up time, from the tests below. The world has 32 servers with 368 links, counting each way, and an entry has under 500 bytes. A larger world gains more, since its servers have three times the contacts and its entries ten times the bytes.

| | before | after |
| --- | --- | --- |
| one renewal: copies between servers; other messages; bytes | 328; 328; 166,952 | 40; 440; 58,840 |
| one renewal: copies pushed to a client of every server | 32 | 4 |
| seven liars caught in 0.7 s: proofs sent; entries; copies of those; bytes | 1,543; 5; 1,640; 1,221,816 | 250; 3; 120; 245,400 |
| entries in 20 s for an agency that keeps asking | 39 | 4 to 6 |
| trips from the seats to every server, for a pause or an amendment | 1 | 1 |

On real processes, with 30 ms between agencies, eight recorders and links that are a quarter full, one agency of twelve equivocated for 5 s. Each build ran three times, in turn. The figures are in ms.

| servers | the world's median handoff in the worst second: before; after | longest stall with a quorum: before; after |
| --- | --- | --- |
| 96 | 842, 474, 454; **94, 69, 70** | 794, 863, 1,041; **312, 334, 289** |
| 192 | 945, 1,063, 768; **67, 70, 42** | 1,589, 2,327, 2,673; **463, 312, 351** |

Three worlds ran side by side on 32 cores, and all were slow for their first 25 s or more, with either build. The old one had not always recovered when the lie began. In its one run that had, the calm was 37 to 51 ms.
With the new build the calm was 35 to 70 ms, so the worst second of the lie was 1.2 to 2 times the calm. The worst second of a world with no fault, beside them, was 73 to 113 ms.
With no fault, the old build's p99 rose from about 80 ms to between 258 and 568 at each renewal, in all three runs. The new one's showed nothing in two. In the third it had two late seconds, seven seconds apart, while the host was taking its cores.

On ten quiet cores, with 96 servers and the offers and the proofs' new route alone, the calm median was 36 ms, the lie's worst second 40, and the longest stall 237. With no fault the p99 stayed between 49 and 79 ms after its third second.
In one more such run the lie's worst second was 88 against 62. Four runs on a machine that other work had filled were late at no fixed times, by up to seconds.

The changes were timed only together, and not at full size. What the surveys save was not measured.

## What it costs

- A renewal or a conviction reaches a server up to about two seconds later, and a client two more. A liar's mates are not affected, unless they have no link to a server that holds the proof.
- If the council has halted, a proof takes 10 s for each hop beyond the mates.
- The recording of a share has the proofs of its own regions and those that the seats hold. It used to have every server's.
- No stored format changes.

## Options that were not taken

- **Judging an entry against the sender's last one,** as "hurry it if it changes the schedule". That needs exceptions for a sender that has skipped entries, has restarted, or holds a log that was rolled back. Comparing with the receiver's gist needs none.
- **Announcing at a random moment of the period.** The cost of that still grows with the rate of entries, and `Node` has no dice. A fixed pace bounds it.
- **Naming the recorders' terms by their hash.** They are about half of an entry, but a reader now gets one copy, which at full size is 3.6 MB for all servers in 10 s.
  It would change the hash of entries, and a server could hold an entry without the terms by which it trims its history.
- **Preferring the source that has never failed.** A liar that hands over old entries one by one, just in time, never fails.
- **Offering on a link that has just come up.** A pause would take one trip more to reach a server that was away. So both ends still send their entry, which is 21 MB when an agency restarts. Its catching up takes far more.

## What else goes to every contact

These were found by reading, and left. None happens in a calm world, or at a kill or a conviction.

- An entry that cannot wait still goes down every link: a change of the clock, an amendment, and the naming or dropping of a recorder.
- While the council has counted no frontier for a third of `outage_s`, each server sends its own, of under 1 KB, once in that time.
- A server whose regions are over a quarter of a renewal late sends its signed word that they move, once for each renewal.

## Tests

The model is the real servers in made-up time, in `crates/server/tests/node/spreading.rs`, with lost, late and lying sources drawn from a seed. The client's side is in `crates/client/tests/session/schedules.rs`.

Two tests of the old flood of proofs were replaced. One now demands that a first proof goes to the liar's mates and a later one does not, and that the neighbour's entry has the conviction within the same 600 ms.
The other demands the conviction in a distant server's entry, where it demanded the proof.

## The second reading

The second of those had been given ten ticks, where it had four. The conviction comes in the first tick, so it has four again. That council has been idle for 500 ms; one that has just made an entry waits so long, as the costs say.
The first is as strict, and so is the planted bug that was refitted. `a_lie_in_one_group_costs_the_lead_of_another_that_shares_no_other_server`, which has the promise that matters, is unchanged.

The drill's `outage_s` and `lease_s` are no longer lengthened by the run. That is stricter: renewals come as often as in a real world, and a world that is slow to recover is interrupted. No scenario sets a shorter one that the new floor of 60 s would raise.
