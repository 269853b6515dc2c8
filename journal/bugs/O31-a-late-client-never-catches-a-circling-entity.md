# O31. A client whose copies take a second never catches an entity that circles a corner

**State:** fixed

**Found by.** The outsider, in seed 18402, with f = 2 on four cores.

**How it showed.** Under two liars the regions were 0.5 to 1.7 s late, and played long blocks. One client got no command through to one vehicle for 36 s, which broke L3 139 times.
Under `grind`, 117 commands for four entities waited for up to 23 s, which broke P7. All were answered in the end, and truly.

**Cause.** Each try reached its region just after the entity, or after it had left. In the siege:

| tick | region 4 |
| --- | --- |
| 78 | The vehicle arrives. Later in that tick the copy comes, pinned to before the arrival, and so is `Awaited` for the *next* one. |
| 133 | The vehicle leaves. |
| 178 | The wait ends as `Missed`. The client starts its chase again, with pinned copies, which miss in regions 0 and 1. |
| 308 | The vehicle is back. The next copy that waits comes at tick 312. |

A wait is meant to outlast a lap, but lasts at most `COMMANDS_LIFETIME_TICKS`. With longer laps the tries can fall in step with the entity. Under `grind`, one wait also named the wrong neighbour, since the vehicle had turned round.

It needs no liar and no load. These are the ticks that one command took in made-up time, where a dash is over 1,200:

| ticks in each region | uplink of 0.3 s | 0.6 s | 0.9 s | 1.2 s | 1.5 s | 1.8 s | 2.4 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 68 | 87 | 87 | 188 | 177 | 318 | - |
| 20 | 26 | 133 | 92 | 172 | 412 | 572 | - |
| 25 | 27 | 64 | 209 | - | 215 | 540 | - |
| 30 | 29 | 71 | 167 | 253 | - | - | - |
| 35 | 32 | 50 | 319 | - | - | - | - |
| 40 | 20 | 50 | 98 | - | - | - | - |
| 50 | 20 | 51 | 74 | 125 | 518 | 218 | - |
| 60 | 20 | 56 | 74 | 140 | 152 | - | - |

The simulator has shown the same with no corner, in about one seed of 3,000. In 20000000700010261 an entity, probably a rider, comes back every nine ticks, and no notice shows it leave. So no copy ever waits for it.
In 700000275 one is refused every 25 ticks. The chase is given up before a copy that waits can be sent, and each pinned copy ends with the stay. Seed 2000700010288 also ends with commands unanswered, and was not traced.

The outsider's own test, with seed 1, has met it too: 20 breaches of P7, and a command that took 345 ticks. A vehicle that laps a corner in 25 ticks was turned round.
For 120 ticks the client awaited it from the old side, while it came in four times from the other, and blocks were at most four ticks late. Each new command joined that run,
and `Pursuit::may_come_by` does not count an arrival from another side against it. The later tries came while regions were up to 2.5 s late, on a very busy machine.

One form is fixed. In seed 10000000913002351 a rider's vehicle crossed in every tick, and its command missed for 20 s. The client ignored each answer that it was crossing, since the copy was pinned to before its last arrival.
Such an answer now counts if it is later than that arrival, and the command is applied at tick 177, seven after its first miss. `a_rider_whose_releases_only_answers_show_is_awaited` tests it.

**Fix.** From format 10 on, a copy that waits takes its entity in any stay and from any side. The stay and the side served only the rule that [G700](G700-a-command-applied-twice.md) deleted.
That mended the corner, and left one failure in 100 takes of the two seeds. There a backlog made copies slower than the client's last measure, so it gave each chase up too soon.
It now forgets that measure when an entity escapes a pinned copy. And copies always wait for an entity that has just been refused.

**Cost.** Such a copy also takes a forgery that comes in from another side. It took one that was there already ([A21](A21-an-id-that-two-entities-have.md)).

**Tests.** `a_command_catches_an_entity_that_circles_as_slowly_as_its_copies_travel`, `commands_catch_an_entity_that_is_refused_at_a_border_again_and_again`
and `a_copy_that_waits_takes_its_entity_from_any_side_and_one_that_has_just_come_in`.
