# W10. A chase waited for a halted region that its entity had left

**State:** fixed

**Found by.** A second reader, attacking the fix of [W5](W5-commands-pile-up-behind-a-chase.md).

**How it showed.** By attacking the fix of [W5](W5-commands-pile-up-behind-a-chase.md), in made-up time. An entity zigzagged along a border and then drove off. The region that it had left halted,
and the last try missed it in the other. Its commands were then not sent again for as long as the halt lasted, though its owner was running.

**Cause.** A try waits for every running region to answer the last. A region counted as running if it had been read to within a second of the tick at which the entity reached its present place.
That tick stands still once the entity stays, so a region that halted at about that time counted as running for ever.

**Fix.** The measure is how far the entity's present region has been read, or the clock if that region is not subscribed to (`Queue::is_running`).

**Cost.** None.

**Tests.** `a_chase_does_not_wait_for_a_halted_region_that_its_entity_has_left`.

**Attacked.** The test's cases were run with a world that falls 0.5, 3 or 10 s behind the clock at the halt, and every command applied in order. The slowest took 11, 106 and 386 ticks, which is about twice the lag.
A stream of commands also kept up with a chase in a world that was 3 s behind throughout.
