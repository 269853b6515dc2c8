# R62. With short lists, a stream of commands outruns a chase

**State:** open

**How it showed.** By attacking [W5](W5-commands-pile-up-behind-a-chase.md), in made-up time. An entity crossed every five ticks and was sent 20 commands a second over an uplink of 300 ms.
With `commands_max` of 8, 343 of 600 were unanswered five seconds after the last, and all had applied 48 s later. A parked entity had none waiting.
With 2, a crossing every ten ticks and 700 ms, 117 never applied. A small budget on a slow uplink also lets commands pile up.

**Cause.** A try goes to each of the entity's other regions as one list, and the next try waits for its answers. So a chase moves about one list for each round trip that hits.

**Fix.** None has been tried. A try would have to span several ticks' lists, so the queue would have to count what is in flight for each region, where it now counts for one.

**Cost.** Commands are late, and can expire.

**Tests.** Expected to fail: `a_stream_of_commands_keeps_up_with_a_chased_entity_though_lists_are_short`.
