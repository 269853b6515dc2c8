# One vote among four

**Problem.** Between agencies 30 ms apart, p99 handoff was 94 to 98 ms. From one leader's proposal to the next crew's, a batch took four hops: the proposal, the prevotes, the precommits and the slice.
That is more than a tick, so each crossing between crews lost one. [Direct sending](crews.md) removes the last hop, and this removes the second. Neither gains a tick alone.

The rules are in [`docs/tendermint.md`](one-vote.md), and their search in [one-vote-model](one-vote-model.md).

## Who votes at once

| design | what it needs besides | the quickest certificate |
| --- | --- | --- |
| all four | inputs' proofs in the log, both votes for blocks whose proofs can lapse, neighbours' closings in blocks, and signed leases for pauses | any three seats |
| **the followers, and the leader once it is seconded** | nothing | the three followers |

All four of those mechanisms are there for one case: a leader that is locked on its own block, which nobody else has voted for, while a mate is silent.
Its mates cannot tell it from a liar, and cannot rule out a certificate either. A follower's lock never has that trouble, since it has two signers.

The first design was reasoned through and not built. From a trace of `field`, the second costs about 1.5 ms in a calm world, and a hop for a crew with a follower down. That crew is then no slower than it was with two votes.

## What failed

**Seconding by a precommit** (5d6544cf). A seconding is shown to mates and to the council, so it could leak a precommit whose tick was not due. Showing it only after the precommit had left made another hole:
a pause that overtook the lock left the region short of the pause for good. Sending the precommit at the time for which it was first due mended that, and let one leave 1.9 s early when fast clocks were put right.
That was a second exception, so the rule went. A prevote proves as much, leaks nothing, and reaches the leader sooner (02adac38).

Turning the switch on under the old tests found four more places that leaned on the polka:

| what went wrong | mend |
| --- | --- |
| Two seats of a group with no quorum seconded a block. The council took that for a sign of life, and played 196 ticks of an outage. | A seconded block is shown only if the clock stands short of it. |
| A server that restarted in a pause took its own last lock for an outage, since it had no seal to prove it with yet. | Its own lock needs no proof. |
| No disk kept the mates' seals of an open height, so an old disk went unnoticed after a power cut. | The prevotes are logged before a vote is cast ahead. |
| Two lone precommits and a liar's started round 0's last timeout, while the fourth seat still waited for inputs. | That timeout waits for the prevotes' own. |

A second reader found a halt in the mend for the first: a replica that backed no block, because it took a mate to be rejoining, never timed out (b8e45e6b).

**Costs.** A liar and one honest server can now level the clock, where it took two honest ones. So `baton clock pause` names a region if any of its servers has voted beyond the pause, and a liar can have its regions named.
If a leader proposes twice just as a follower loses its disk, the group stays halted even once the liar is mended.

**Not covered.** A trusted disk lets round 0 pass if its log ends before the last height. That misses the very first block of a world, and an old disk that ends with a rest in a pause.

## Tests that changed

Scripts that run one seat alone still take both votes, since they show it each step and larger groups need them. Those that run a group take one.

| test | change |
| --- | --- |
| `a_restart_in_a_later_round_does_not_go_back_to_vote_in_an_earlier_one`, `it_takes_f_plus_1_seats_to_draw_a_replica_to_a_later_round` | expect the prevote of round 0 too |
| `an_overdue_height_is_asked_about_and_its_last_two_rounds_are_sent_again_with_their_polka`, the store's `halts.rs` | that prevote is repeated and kept, and no other old vote |
| `a_calm_height_costs_a_follower_two_votes_and_five_records` | was four records |
| `a_vote_that_is_logged_during_a_sync_waits_for_the_next` | the votes of two heights, in place of two steps |
| `a_late_pause_finishes_a_precommitted_block_whatever_the_liar_tells_each_mate` | runs with both ways of voting |
| `check_locks` in `random_heights.rs` | a lone lock may end by the other three's polka of the same round |
| `is_forgiven` in `shares.rs` | a server that keeps time by fetching blocks has not forgiven |
| `fall_behind` in `outages.rs` | 300 ms each way, where 200 no longer put the world as far behind |

## New seeds

On 84684b7b, with accounts and direct sending, 7,863 new seeds of fourteen kinds showed no fork, loss or halt. Two failed. In 3000800010007 two commands were unanswered 89 s after the healing, which was not traced.
In 800021089 an honest leader handed over, with no failed round, after a liar had made its mates wait for inputs. The judge calls that world calm.
On an earlier build, 20002000800000018 told a client that its ticks were trimmed, as in [R70](bugs/R70-seeds-that-still-fail.md), and 20003000800000008 left a command unanswered. Neither was traced.
