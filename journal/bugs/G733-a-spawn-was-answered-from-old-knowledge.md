# G733. A spawn with a key got a removed entity, or an older spawn's

**State:** fixed

**Found by.** A tester of the whole system under faults.

**How it showed.** A spawn that came after a confirmed removal was `applied`, with the dead id. In a long halt, the seventh of a run of overlapping spawns made the entity of the first, 9,127 ticks after that was sent.

**Cause.** A spawn was merged into the one before it, though its step had left or its caller had gone.

**Fix.** Each spawn keeps its own statement, which goes when its call ends. Only a step that left after it came can answer it.

**Cost.** A spawn that comes while another of its key is under way takes one more round trip.

**Tests.** `a_spawn_is_not_answered_by_a_step_that_left_before_it_came` and `a_spawn_that_has_timed_out_does_not_take_the_place_of_a_later_one`.
