# M221. A command never caught an entity that patrolled over a border

**State:** fixed, before any release had it

**Found by.** The simulator's seeds 479 and 2000000000040, just after [one copy at a time](../one-copy.md).

**How it showed.** Commands were unanswered 15 s after the healing. In seed 479 one was answered `Awaited` and then `Missed` 35 times in 20 s.

**Cause.** Each waiting copy came just after its entity. The client called it off when the stay had lasted three round trips, which was just before the entity left. That crossing started the next wait, as late as the last.

**Fix.** Each crossing after a wait was called off doubles the client's patience, until it has caught the entity. So a wait soon outlasts a lap.

**What failed.** Ending the chase at each call-off passed both seeds, but made another endless cycle in `commands_apply_once_and_in_order_up_to_the_first_retirement_that_does`.

**Tests.** The two seeds. A script of 72 patrols and delays did not reach the bug, so there is none yet.
