# G751. A removal from a tick just past left a spawned entity

**State:** fixed

**Found by.** A tester of the fixes to reports.

**How it showed.** A key was removed for tick 107, spawned at 73, and removed for 76 a little later. That was `superseded`.

**Cause.** The fix of [G737](G737-a-removal-left-a-spawned-entity.md) took every removal from before its call for a possible repeat.

**Fix.** The client remembers by when its spawn's entity was born, and sends a removal from then on to that entity. [G752](G752-a-dated-removal-leaves-anothers-spawn.md) is the rest.

**Cost.** None.

**Tests.** `a_removal_from_a_past_tick_takes_the_entity_that_its_client_had_spawned_by_then`.
