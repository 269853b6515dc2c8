# Batches ahead of their certificates, and bets on them

## The problem

At a round trip of 30 ms, a neighbour's certificate came 17 ms after the destination had built its next block. So 99% of the crossings between
shards took two ticks, and they set `field`'s p99. A crowd's batch left only after its commit, and then waited a hop for its holders, so it took three.
Only the neighbour's leader was sent early precommits, which would not do if the lead moved often.

## What was built

It is one mechanism, in `group/src/courier/`. A block's batches leave once, with the first of three messages, and always to the same f+1 partners.

| when | to whom | what |
| --- | --- | --- |
| as a seat prevotes | every seat next door | a notice, which is a crew slice with no seal. A long stream's batches go beside it, in a `Stretch` |
| as its precommit leaves | every seat | its seal |
| as it commits | its partners, and every seat if its own seal has not left | the certificate |

A stretch has its header and the path to the block's hash. So the precommit already names the bytes, and no second kind of name was needed.

- **Room.** Each seat next door has room for three blocks and 4 MiB, and pushes out only its own. A sender goes ahead with at most half of that for one block, and sends a longer batch after the commit, as before.
  The group decodes nothing before a certificate or all the notices. The link does unpack a packed frame of up to 1 MiB, at its sender's cost, as it always did. That keeps 1.6 ms off the certificate's path.
- **Lost bytes.** A long stretch's certificate follows it in the same flow, so it shows the gap if the bytes were lost. A certified stretch behind a gap stays in its room, and the gap is asked for once the stream stands still.
- **`Holds`** names early bytes by the hash of the stream that they end. A liar can cause three such messages each time that the true stream moves.
- **Packing.** A heavy message is packed once for all its receivers. A stretch has no seal, so every sender's frame is the same, and the second is not unpacked. Skipping by place in the stream would have let a liar's junk hide the true bytes.
- **The wait for neighbours** goes by how late their last three blocks came after their ticks. It went by the seat's own last proposal.
- **A bet** needs all 3f+1 notices within 26 ms, an edition of format 11 that both chains have adopted, round 0, and a certificate that is expected at most 10 ms after our prevote time. `lab/spec/src/notices.rs` has a counter-example for most of those.
  The builder's block carries its bets, and `consensus/bets.rs` keeps it from prevoting while one is open. It withdraws `leader_credit_ms` after the certificate was expected.
- **Distrust.** The design banned a chain at every seat that lacked its batch, which a lying leader could frame. Here each seat goes only by notices and certificates that it has seen itself, whether or not anybody bet.
  An overdue certificate stops bets for 1 s. That doubles each time, and halves with each calm minute. The design's 10 s would have let one hiccup set a run's p99.

## Figures

Twelve servers at a round trip of 30 ms, on twelve cores of a busy machine, with data folders in memory. Clients' previews are on in every row. Each figure is one audited run, with the steps turned off by temporary switches.
The calm world is three of `field`'s shards with their full load, and the crowd is `field-stampede`'s with honest leaders. Times are ms, and a transfer is 50 more than its handoff.

| | calm: handoff p50/p99 | cores | crowd: handoff p50/p99 | its bystanders' lag, p99 |
| --- | --- | --- | --- | --- |
| seals to every seat | 20/71 | 1.7 | 124/193 | 47 |
| and batches ahead | 19/71 | 1.6 | **74/135** | 56 |
| and bets on short batches | **19/28.5** | 1.6 | 76/173 | 85 |
| and on long ones, while a quorum keeps up with their stream | | | 73/179 | 129 |

Bets on long batches gained nothing, and were taken out in the commit after the one that added them. A crowd's block takes so long to execute that its notices and bytes miss the destination's proposal, which is itself made earlier for its weight.

### Forty servers

A quiet machine of 32 cores, three audited runs each, in turn, of 15 s and 18 s. Both have clients' previews, and neither has one-block terms.

| | `d78a59d6` | with all the steps |
| --- | --- | --- |
| `field`: handoff p99 | 72.7, 72.3, 72.4 | **25.4, 24.5, 24.5** |
| transfer p99 | 122.7, 122.3, 122.4 | 75.4, 74.5, 74.5 |
| lag p99 | 24.1, 23.3, 23.5 | 25.3, 24.5, 24.5 |
| cores; MB/s | 6.4, 6.0, 6.1; 27.6 | 7.0, 6.6, 6.9; 28.9 |
| `field-stampede`: the crowd's p50 | 133, 128, 128 | **81, 81, 82** |
| its p99 | 633, 609, 350 | 355, 385, 618 |
| its bystanders' lag, p99 | 216, 158, 197 | 193, 187, 170 |

The crowd's p99 did not clearly move, and is far from 200.

### Bets off and on

Single runs on a busy machine. The handoff's p99 in the calm world of twelve servers, for 5 s:

| round trip | 10 | 20 | 40 | 50 | 70 | 150 |
| --- | --- | --- | --- | --- | --- | --- |
| off | 47 | 75 | 78 | 129 | 241 | 561 |
| on | 24 | 18 | 84 | 127 | 214 | 549 |

Nothing goes ahead at 10, so that pair shows the noise. Bets gain nothing clear from 40 on.

- **A busy machine.** `field` on 16 shared cores gave a handoff of 29/84 without bets and 36/93 with them, long ones included. Starved servers lose the gain, and may pay for it.
- **Three splits** of 30% of the servers, for 1 s each. Without bets no round failed, and the bystanders' worst lags were 48, 25 and 30. With bets the report counts 12 failed rounds, and they were **332**, 91 and 93.
  The first is beyond promise 227, and is [traced below](#the-second-reading). Each split healed within 0.61 s either way.

Not tried: warming the borders' connections, checking a neighbour's seals together, and executing a block before its certificate comes.

## Wrong guesses

- The first version read "precommitted the parent" from the logged lock, which is dropped as the next height's first vote is logged. It placed 27 bets where 780 were due, and gained nothing. The vote set cannot tell either, since it drops votes beyond a quorum. The dispatcher now remembers the last precommit that it sent.
- Seats that share a server with the source were at first sent no seals, since their own server has the certificate. But it sends none for a quiet block, so they took that for overdue. Every seat now gets every seal.
- In made-up time, where work takes none, a round trip of 30 needs no bet. The tests use 36.

## Promise 227

It said: "A slow, halted or lying neighbour on another crew adds at most 10 ms to a tick." A neighbour that loses its quorum between its two votes now fails one round, so the promise allows that.
A lost bet is [not charged to the leader](terms.md#the-rules), by replicas that have seen it lost themselves.

## Tests that were changed

All are in `group/tests/scripts/early_slices.rs`.

| before | now | why |
| --- | --- | --- |
| `only_a_seats_last_slice_is_held` | `only_a_seats_last_three_blocks_are_held` | Two blocks are under way, and a failed round makes three. It shows both sides of the bound. |
| `the_neighbours_leader_gets_every_precommit_and_no_batch_twice_from_one_sender` | `every_seat_next_door_gets_every_notice_and_precommit_and_no_batch_twice_from_one_sender` | The same, for all four seats. |
| `the_neighbours_leader_gets_our_precommits_for_three_more_heights_and_then_nothing` | `the_neighbour_gets_our_precommits_for_three_more_heights_and_then_nothing` | Each height has a notice too. |
| `only_a_true_certificate_tells_us_who_leads_the_neighbour`, and its planted bug | deleted | Nobody keeps track of that leader, so no liar can divert our precommits. The second test above shows that every seat gets them. |

The simulator's draws are the same. Half its liars tell the new lie `tease` besides their own (`every_lie_of_a_follower_acts_and_deposes_nobody` leaves it out, having only one chain), and the forger sends its false early slices as notices and stretches too.

## The second reading

Each changed test is as strict as the one that it replaces. By reading, no path lets a seat prevote, lock on or build on an unproven batch. Only a block's builder ever holds such a block without a polka, and a restart drops it.

**The slow split.** A split that takes a neighbour's quorum may take our next proposer too. The lost bet then fails round 0, and round 1 waited its full time for a seat that had not yet missed four heartbeats.
Now, after a bet that it has itself seen lost, a seat waits only its usual allowance for a proposer that has cast no vote at that height. A lying leader cannot use that to skip an honest seat, since it cannot make a bet lose.
These are the worst lags in ms, over 13 moments of a tick, in made-up time at a round trip of 36 ms. The split lost a bet at 8 of those moments, unless it took the leader.

| our seat that is cut off | none | the leader | the next proposer | another |
| --- | --- | --- | --- | --- |
| before | 74 | 129 | **268** | 74 |
| after | 74 | 129 | **129** | 74 |

The logs of the real run that gave 332 ms were not kept, so it is likely and not proven that this was its cause. One more run of the same splits before the mend, on four shared cores, gave 132, 39 and 89 ms. They were not run after it.

**Early bytes.** Every round's block sent its long batches ahead, though each later block is longer and may fail too. Now those of later rounds leave with the precommit, and so only with a polka.

**Starved servers.** A group whose heartbeats wait in queues sends no notices and places no bets. A certificate was expected by the median of the last eight gaps, so a neighbour that was late half the time was still bet on.
It is now expected by the second slowest. Both rules are tested in made-up time, and neither has been timed on real servers.

**Planted bugs.** Fourteen were planted by hand: those of safety, of the rooms' bounds, and the bet on a quorum's notices. Two were missed, and their tests now catch them.
The test of proposing on an open bet ended while the leader still waited for its neighbour. In that of a rival batch, the mates ended the round before the leader's time to prevote, so a new test keeps their votes from it.

**The simulator** lost no bet, since few of its worlds are distant with busy borders, and a fault must come between a block's two votes. The seeds from 4×10^13 aim at that moment.
The first 840 that were run placed 50,563 bets and lost 1,205, beside liars, 848 pauses, 1,647 amendments and 129 spoilt disks. All passed.

**A limit.** A notice leaves before its prevote is synced. So a liar that withholds its precommit, beside an honest mate whose disk is slower than the leader's credit, should be able to lose a bet. That was not tried. Distrust would bound how often.
