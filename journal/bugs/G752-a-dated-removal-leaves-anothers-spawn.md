# G752. A removal from a past tick leaves an entity that another gateway spawned

**State:** fixed

**Found by.** A tester of the fixes to reports.

**How it showed.** As [G751](G751-a-dated-removal-left-a-spawned-entity.md), with the spawn through another gateway, or before a restart.

**Cause.** No reply says when an entity was born.

**Fix.** A removal that a later one has overtaken is sent as `RemoveIfBorn`, and the region compares its tick with the birth. The client's memory of its own spawns is deleted.
A repeat of the newest removal is still superseded unsent, so it cannot take the key's next entity.

**Cost.** Such a removal takes a round trip, where it was answered at once.

**Tests.** `a_removal_from_a_past_tick_takes_the_entity_that_another_client_had_spawned_by_then`. `an_overtaken_removal_spares_an_entity_that_was_spawned_after_its_tick` guards the other side.
