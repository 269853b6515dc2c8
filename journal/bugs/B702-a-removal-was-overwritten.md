# B702. A removal was forgotten if its id was used again

**State:** fixed

**Found by.** A tester of the bridges.

**How it showed.** In a pause a simulator ended a fire engine, and gave its number to a helicopter. That then moved the engine's entity.

**Cause.** A sighting took the place of a removal that had not been sent or confirmed.

**Fix.** A track owes its removal until the world confirms it. The sighting follows at a later tick.

**Cost.** The new thing appears a few round trips later.

**Tests.** `an_id_that_is_used_again_waits_until_its_old_entity_has_gone`.
