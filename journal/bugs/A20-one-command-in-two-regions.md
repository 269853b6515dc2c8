# A20. One command retired a forgery in one region and the real entity in another

**State:** fixed

**Found by.** A second reader, attacking the fix of [A15](A15-one-command-retired-two-entities.md).

**How it showed.** A client sent a retirement to the region that had a forgery. Before the answer came it heard of the real entity in another region, and sent the command there too. Both applied.

**Cause.** A client resends freely, because an entity's dedup counters stop a second copy. That holds only while one entity has the id. [A15](A15-one-command-retired-two-entities.md) covers one region.

**Fix.** A client sends a retirement to one region at a time. It goes on when that region has said that the entity is not there, or when the copy has expired.
A lying leader could still put the old copy in a later block, so a region that gives that answer voids the copies that are valid by then.
An entity that crosses to and fro is tried in its regions by uneven turns. A region gets no retirement until it has been heard to commit, so one that is halted is passed over.

**Cost.** A new rule of execution, and a record for each retirement that misses. A retirement takes about two ticks longer unless its entity has just been seen, and a round trip for each miss.
If a region halts just as it is sent one, the command waits for that region even if the entity has left. It cannot do otherwise: to the client, that looks the same as a region that has retired the entity and is cut off.
Other commands lose no entity, and are still sent to several regions at once.

**Tests.** `one_command_does_not_retire_a_forgery_in_one_region_and_the_real_entity_in_another`, `a_retirement_that_did_not_find_its_entity_is_void_when_one_with_that_id_comes`.
For honest use: `a_retirement_catches_an_entity_that_crosses_to_and_fro`, `a_retirement_does_not_wait_for_a_halted_region_that_its_entity_has_left`. What is left is [A21](A21-an-id-that-two-entities-have.md).

**Attacked.** A retirement behind other commands caught an entity of up to 1,000 m/s, once and in order, in 48 cases. It never waited for a copy to expire, but over three regions it hits one try in three, and can take over 100 ticks (`a_retirement_behind_other_commands_catches_a_fast_entity_in_its_turn`).
By reading, a replayed copy is void for all of its life, also across a checkpoint. A halted region could still be sent one: [A30](A30-a-detour-to-a-halted-region.md).
