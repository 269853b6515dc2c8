# G752. A removal from a past tick leaves an entity that another gateway spawned

**State:** open

**Found by.** A tester of the fixes to reports.

**How it showed.** As [G751](G751-a-dated-removal-left-a-spawned-entity.md), with the spawn through another gateway, or before a restart.

**Cause.** No reply says when an entity was born.

**Not taken.** Sending every such removal would let a repeat take the key's next entity. The region could compare with the birth, but that changes how blocks are played, and was not tried.

**Tests.** `a_removal_from_a_past_tick_takes_the_entity_that_another_client_had_spawned_by_then`, which is expected to fail.
