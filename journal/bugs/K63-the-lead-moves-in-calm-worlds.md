# K63. The lead moves in calm worlds, and moving a region fails rounds

**State:** fixed for a move. The seeds are R30, which is open. The changes on real servers are explained only by inference.

**Found by.** The authors of [accounts](../accounts.md) and of [amendments](../consortium.md), in drills, and the simulator.

## A move failed rounds

**How it showed.** In made-up time, at a round trip of 30 ms, the leader's seat passed to a newcomer in one region of a chain of two. The newcomer proposed 72 ms after its height had begun, and its mates had just given up.

**Cause.** The lead goes with the seat. A newcomer that has only some of a chain's regions can follow none of its votes, so it must fetch the last block before it can build the next.

**Fix.** A leader that is to give up its seat in only some of its chain's regions hands over as soon as it knows (`Tenure::next_leader`).
It stays unless it has an heir that is sound, is not in the same case, and is no predecessor. So the lead cannot circle while a newcomer is awaited, nor go straight back to a slow liar.

**Rejected.** Handing over whenever the seat changes hands. A newcomer that took a whole chain failed no round.

**Cost.** One handover for such a step. If no heir will do, the round may still fail. The four failed rounds of the drill were not replayed, so it is not known that all had this cause.

**Tests.** `moving_the_leaders_seat_fails_no_round` was seen to fail without the fix. `the_lead_moves_only_once_for_a_newcomer_that_never_comes`.

## Seeds 800021089 and 930000655

Both fail at `cf6b6b27`. A `wedge` liar, which gives out long private lists, is at work in each. The honest leader's mates ask for inputs, wait for about 0.2 s, and complain. No round fails.
Some of the links are smaller than the world needs, and both seeds pass with `--demanded-links`. So they belong to R30, whose seeds are expected to fail.

## Calm worlds

Not shown. In made-up time the lead never moved in 35 s, at f = 1 and 2, with eight round trips from 2 to 150 ms. But a short hold-up moves it. This is at 30 ms, for five phases of a tick:

| held up for, ms | 40 | 60 | 80 | 100 | 150 to 400 |
| --- | --- | --- | --- | --- | --- |
| the leader: handovers, failed rounds | 0, 0 | 1, 0 | 1, 2 | 1, 4 | 0, 5 |
| all four servers | 0, 0 | 0, 0 | 0, 0 | 1, 0 | 5, 0 |

That is [the rule](../accounts.md), which excuses no delay. A drill's forty servers share one machine, so such hold-ups are the likely cause of its nine changes. That run was not traced.

`a_leader_that_is_held_up_once_for_a_moment_keeps_the_lead` plays the hold-up of 80 ms, and is expected to fail.
