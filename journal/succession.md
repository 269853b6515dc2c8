# Where the time goes when one agency after another lies

**The problem.** On twelve real machines `field-rogue.toml` had a p99 handoff of 176 to 245 ms, against a bound of 150 and a calm 96. We had blamed the fail-overs.

**How we looked.** A patch that was not kept printed every block's lag and every handoff of more than 150 ms. The bound allows 9,883 of those. One real run at `4349f8a` had 34,455:

| when | slow handoffs | why |
| --- | --- | --- |
| the flood, and 4 s after it | 15,281 | Its servers forward commands to the leader alone, so every block costs a round trip of asking. |
| all through `silent` and `slow` | 12,571 | With one mate missing a height takes just over a tick, so the group stays up to two ticks late. |
| the second in which `equivocate`, `replay` or `forge` began | 3,840 | The fail-overs, and former liars who did not know of their convictions ([`proven-liars.md`](proven-liars.md)). |
| 10 s after `replay` began | 1,089 | The liars' turn at leading ended, and the same disagreement cost 650 ms. |
| the rest | 1,674 | |

So the guess was wrong: most of them came while nobody was being replaced.

## What changed

- **A leader sends on what a mate has forwarded to it.** It did that only for mates that had had to ask, and within a limit that the flood used up. Honest mates forward little, so this needs no limit of its own.
  What the leader sends no longer counts against its right to forward in other regions. Otherwise a liar could use that up through it.
- **The next seat proposes as it gives up.** It precommits no block and really enters round 1, so nothing about restarts changes. We had thought that it must propose from outside the round.
  It may not do so in later rounds, although that would make passing over a liar free. A replica repeats only two rounds' votes, so one that ran two ahead could leave its mates without a quorum.
- **Each region has its own order of successors.** A failed server's regions go to all its mates. Before, the four agencies of a crew lied with 25, 49, 70 and 88 regions in hand.
- **Proofs of lies go at once only to the liar's mates.** In the whole exercise, each of 67 proofs went from all 800 servers to all their contacts in the same moment. The rest now go 32 with each heartbeat.

The latest tick after a leader goes bad, in ms, in made-up time at a round trip of 30 ms (`cargo test -p baton-drill --test leaders each_bad -- --nocapture`):

| the leader | before | proposing as it gives up |
| --- | --- | --- |
| silent, 150 ms late, or replaying | 98 | 83 |
| 40 ms late | 81 | 66 |
| equivocating | 41 | 26 |
| censoring, or announcing early | 35 | 18 |

On twelve real machines, one run each. Other changes lie between most of these commits too.

| `field-rogue.toml` | p99 handoff, ms | p99.9 | slow handoffs | leader changes | bounds missed |
| --- | --- | --- | --- | --- | --- |
| at first | 199 | 464 | 34,455 | 460 | the p99, and that of `replay` |
| liars know of their convictions, and replays and forgeries are not waited for | 191 | 321 | 33,753 | 506 | the p99, and that of `equivocate` |
| the next seat proposes as it gives up, and proofs are paced | 191 | 275 | 35,717 | 495 | the p99 |
| and successors differ | 163 | 213 | 17,118 | 431 | the p99 |
| and forwarded lists are sent on | 194 | 280 | 46,978 | 378 | the p99, and that of `slow` |
| and [two heights are in flight](two-heights.md) | 124 | 232 | | 365 | none |
| and a block that may be censored is not prevoted ahead | 139 | 241 | 5,774 | 343 | none |
| `9605342`, on a busier host (7.0 cores, against 6.2) | 165 | 219 | | 343 | the p99 |

In that last run the seconds of `replay` all had a p99 of about 220. Three of the crew's seats are proven liars by then, so one of them leads, and no block of a liar's was prevoted ahead.
It now is, unless its leader would be passed over. That cause is reasoned, and the change has not been measured.

Until two heights were in flight, whether a group with a missing mate fell behind varied from run to run, and that hid all else in the p99. Of the 5,774 slow handoffs, 2,528 came in the
last second, long after the last lie, and 315 in the flood.

## What we did not build

**The lead does not return to the first seat.** To help here it would have to return within seconds. A liar that behaves as a follower would then stall its regions
again each time, and every return is a change of leader that an operator must explain. With successors that differ, faults no longer move all leaders the same way.
A server that comes back still leads nothing until a mate fails.

**One fail-over does not teach the server's other groups.** They all time out in the same tick anyway.
