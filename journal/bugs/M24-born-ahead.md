# M24. A command for a new entity was told that no such entity existed

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 3000000000068 a region had run far past the client's clock. It answered a spawn at tick 794, and then rejected that client's next command for the entity: "no such entity existed".

**Cause.** A region rejects a command that is valid from before its entity's birth. The client dates a command after the entity's last sighting, but ignored one that was over 100 ticks ahead of the clock.

**Fix.** A sighting in the region of the entity's birth counts however far ahead it is. It holds up only that entity's commands.

**Cost.** None.

**Tests.** `an_entity_that_was_born_far_ahead_of_the_clock_is_not_said_never_to_have_existed`, and the seed.

**Attacked.** By reading only. Nothing was found.
