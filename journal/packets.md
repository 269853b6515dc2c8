# Fewer packets

**The problem.** At full size a server sent 88 packets in a tick, each cost its machine about 20 µs, and no group was on time. So notices, seals and previews were paid for nothing.
The aims were a third of the packets and wakes, and `field-f2` under 9 cores. **Both are missed.** Packets fell by a fifth on time and by a quarter to a third under overload. Wakes did not fall.

## The count

These are TCP's own counts of segments, for one server and one tick of `field`, over 4 s. Packets hold 1,500 bytes at most. Each figure is data + bare acknowledgements, from one audited run on a busy machine.
The last column also has the day's other changes.

| | 16 cores: before | after | 9 cores: before | after | 8 cores: with late seats spared |
| --- | --- | --- | --- | --- | --- |
| to mates | 11.2 + 2.6 | 11.6 + 2.8 | 11.5 + 3.9 | 11.6 + 3.1 | 11.6 + 3.3 |
| to neighbours: bulk | 35.9 + 6.7 | 30.8 + 6.4 | 19.1 + 6.4 | 15.0 + 5.6 | 7.7 + 3.4 |
| to neighbours: keepalives and stamps | 2.5 + 2.2 | 1.7 + 1.4 | 2.5 + 2.3 | 2.0 + 1.7 | 2.2 + 1.8 |
| to commanders | 5.2 + 0.7 | 4.8 + 0.9 | 4.6 + 1.0 | 3.5 + 1.3 | 2.9 + 1.3 |
| to readers | 23.9 + 0.4 | 13.4 + 1.0 | 22.2 + 0.8 | 12.6 + 1.0 | 13.5 + 1.2 |
| from clients | 5.0 + 15.4 | 4.8 + 7.8 | 5.2 + 12.0 | 4.8 + 6.3 | 4.9 + 6.5 |
| **all** | **112** | **87** | **91** | **69** | **60** |
| wakes | 12.4 | 11.3 | 6.0 | 7.0 | 4.5 |
| handoff p50/p99, ms; a transfer is 50 more | 36/93 | 36/95 | 168/685 | 76/239 | 147/377 |

**The least that the protocol needs.** A tick's 30 KB fill 21 packets by themselves. A server also owes two votes to each of three mates, and a certificate to two partners on each of about four chains.
With commands and acknowledgements that is about 45. A bet takes a notice and a seal for every seat next door, which is about 20 more. So a third of 112 was out of reach.

## What was built

The changes were measured together. Each row of the table shows mostly one of them.

| change | gain in packets |
| --- | --- |
| A stream asks for previews only with `Options::previews_streams`. Commands always do | 17, between readers and servers. **A plain stream's blocks come a hop later.** Gateways set it, and so do the lab's observers, which time the handoffs. The lab's watchers do not, and nothing times them |
| A block is hurried only to the neighbours for which it has a release. Verdicts go with the certificate, and a quiet block is told to f+1 seats in place of all, once. A spare certificate shares the next notice's packet | 5 |
| The same for a client's spare certificate | under 1 for commanders |
| Bulk stands in for a neighbour's keepalives | 1.6 |
| Partners are mutual, so that data carries acknowledgements | none that shows |
| A late chain sends no notices, seals or previews, unless it has a crowd (`courier/haste.rs`) | 5 to 14, of those to neighbours |
| A late seat asks its neighbours to send it none | not measured by itself. It is meant for one slow machine among quick ones |

A commit is late at half of `usual_lag`, which is 54 ms at a round trip of 30. It takes four such blocks to stop hurrying, and up to 40 punctual ones to begin again.
A seat decides once for each block, since its notice promises its seal. So the model of notices still holds: it never required a notice to be sent. It does not cover a spared seat, which has the batches and the certificate from its partners, a hop later.

A quiet AMD EPYC of 32 cores ran `8aba530f` and `0ff5dee7` in turn, which is all but the last row. Every audit passed.

| | before | after |
| --- | --- | --- |
| `field`, 10 s: handoff p99 | 26.1, 25.1, 24.4 | 24.1, 24.2, 23.4 |
| transfer p99 | 76.1, 75.1, 74.4 | 74.1, 74.2, 73.4 |
| servers' cores | 7.0, 6.9, 6.7 | 6.4, 6.1, 6.3 |
| clients' cores | 2.1, 2.0, 1.9 | 1.6, 1.5, 1.6 |
| MB/s | 28.8 | 27.1 |
| `field-f2`, 8 s: handoff p99 | 149, 92, 94 | 90, 87, 88 |
| transfer p99 | 199, 142, 144 | 140, 137, 138 |
| servers' cores | 13.2, 12.2, 12.5 | 12.2, 11.3, 11.7 |

No stampede, and no world at another distance, was timed.

## Wrong guesses, and what was not built

- We guessed that most blocks had no release for a given neighbour. Only about a third have none.
- We guessed that bare acknowledgements between servers were a large part. They are a tenth, since most already ride on data. A reader's cannot, because Linux delays one for 40 ms and a tick takes 50.
- **Notices for the leader alone** would save about 10. But its mates could then not excuse a lost bet, which promise 227 needs.
- **Seals checked together** would save about 1% of a server, and a false one could no longer be refused as it comes.
- **Judging a neighbour late by its certificates** would need no message. But one liar could send stale ones over a quiet border.

## What stands in the way

Groups of seven have a median lag of 32 ms, against 19 for groups of four, and over 1% of their crossings still take a second tick. So they pay 14 packets and five signatures for each neighbour and tick, get little for it, and are not late enough to stop.
Why their bets gain so little was not traced. A rule that stops notices where bets do not pay is the next step.

A server wakes for three timers, two syncs, each mate's two votes, its commands, and once a millisecond while it awaits a neighbour. None of that was changed.

"Too many connections are open" at a start was mostly a server's own abandoned attempt, which its next one replaces. That is no longer logged.

## Tests that changed

| test | change |
| --- | --- |
| `the_neighbour_gets_our_precommits_for_three_more_heights_and_then_nothing` | It is now `our_partners_are_told_that_three_more_heights_are_quiet_and_then_nothing`, and names exactly what a partner and another seat get |
| the four tests in `bets.rs` of who sends a notice | Their world has a release in every tick, since a quiet block has no notice. They expect the same heights |
| the session's bench, and the simulator's clients | They set `previews_streams`, and so meet previews as before |

## The second reading

**Each changed test is as strict as before.** The first names more than it did. The four in `bets.rs` leave out notices of no block, which draw no bet, and expect the same heights. The session's bench lost nothing, since a new test has the default.
One more has changed since: a spared partner now gets only the certificate, where the test expected a notice too.

**Two bugs** were found by reading. [A notice could lack its seal](bugs/L1930-a-notice-without-its-seal.md), and [a pause could make a chain late](bugs/L1931-a-pause-made-a-chain-late.md).

**No liar defeats a bet by `Late`.** A leader bets only on all the notices, and each honest sender now seals what it has given notice of, as the model assumes. A liar's word spares only itself, and counts once among the f+1 that spare a chain, which then gets no notices to bet on.
If the liar also withholds its vote, the quorum may need a spared mate. That costs a hop and no round, in made-up time with hops of up to 25 ms. The lie `tease` now sends `Late` too.

**What the lab times.** Its observers ask for previews, as the gateway does for Python and the map. `baton watch`, recorders, bridges and Rust's default streams do not, so they have each block a hop later than the figures say. The documents now say that beside the figures.

These are single audited runs at `303537ea`, on 16 cores of a very busy machine. Times are in ms, and a transfer is 50 more than its handoff.

| | result |
| --- | --- |
| `field`, one server starved to 70% for 5 s | No leader changed, and the longest stall was 71. The world's p99 handoff went from 31 to about 73, since a bet needs every seat's notice |
| then a split of 30% of the servers for 2 s | It healed in 733. The longest stall with a quorum was 135 |
| then a pause of 3 s | It resumed in 97, with a p99 lag of 43. The p99 handoff stayed at 77 to 97 for the last 7 s, beside a build, which was not traced |
| `field-stampede`, 18 s | The crowd's p50 and p99 were 133 and 409, and its bystanders' lag 220. Those miss their bounds. The calm seconds already had a p99 of 90 |
| `field-f2`, 10 s | A median lag of 50, so it says nothing of bets. But its servers have 29 to 39 regions each, where `field`'s have about 21, and four of its six groups have two chains on one thread. So it does not differ in f alone |
