# R62. With short lists, a stream of commands outran a chase

**State:** fixed

**Found by.** A second reader, attacking the fix of [W5](W5-commands-pile-up-behind-a-chase.md).

**How it showed.** By attacking [W5](W5-commands-pile-up-behind-a-chase.md), in made-up time. An entity crossed every five ticks and was sent 20 commands a second over an uplink of 300 ms.
With `commands_max` of 8, 343 of 600 were unanswered five seconds after the last. A parked entity had none waiting. A small budget on a slow uplink did the same.

**Cause.** A try went to each of the entity's other regions as one list, and the next try waited for its answers. So a chase moved about one list for each round trip that hit.
The chase also ended whenever one answer came without a crossing, and the lists of the region that lacked the entity counted as wasted, which shrank its window.

**Fix.** A try goes on in the following ticks, to all its regions, for as long as its head may yet hit (`client/src/commands/queue/followers.rs`). A chase lasts while the entity keeps crossing, and a list is not wasted while another region has its commands.
Of 144 mixes of quota, uplink and crossing time, 43 left commands waiting, and now 9 do. In eight of those the stream is too fast for a parked entity too. In the ninth (lists of 8, 700 ms, a crossing every three seconds)
nothing is chased, each crossing costs a round trip as it always has, and 66 of 600 are late.

**Cost.** A stream for an entity that crosses at least every 32 ticks goes to two regions, or up to four at a corner, and spends the agency's budget in each.

**Tests.** `a_stream_of_commands_keeps_up_with_a_chased_entity_though_lists_are_short`, `a_stream_of_commands_keeps_up_with_a_chased_entity_on_a_slow_uplink_with_small_quotas`,
`a_chase_is_not_starved_by_a_backlog_for_another_entity` (which a first version of the fix failed), `commands_apply_once_and_in_order_up_to_the_first_retirement_that_does`.

**Attacked.** In 300 chases round a corner, with regions that halt, fall silent or drop lists, every command applied once and in order (`commands_apply_once_and_in_order_round_a_corner_whose_regions_halt` keeps 20).
With lists of 8 and 700 ms, an entity that crosses every two or three seconds takes only 10 or 15 commands a second, so a faster stream's backlog grows without end. Promise 16 holds all the same,
since the queue never goes more than 15 ticks without progress. The slow-uplink test fails if any one of the three parts of the fix is taken out.
A second reader sent 60 commands a second for ten minutes. The queue still never stood for more than 15 ticks, so none would end as `unknown`, which is all that promise 16 says.
Those that had waited for five minutes were rejected as `Expired`. A gateway has room for only so many commands, so there the backlog is bounded.
