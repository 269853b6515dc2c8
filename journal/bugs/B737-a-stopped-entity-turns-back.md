# B737. An entity that is driven and then stopped faces as it was last reported

**State:** fixed

**Found by.** A tester of the bridges' fixes.

**How it showed.** An engine was reported facing west, driven east and stopped. DIS and Cursor-on-Target then had it facing west.

**Cause.** A `Drive` leaves an entity's last report in place. Once it stands, its state says neither that it was driven nor which way it went.

**Fix.** From format 10 an entity loses its reported heading when it is driven or taken aboard. The audit demands that. See also [B809](B809-a-steered-entity-drove-backwards.md).

**What is left.** Once it stands it has no heading, like any entity that was never reported, and the feeds then say north.

**Cost.** Format. Its `heading_deg` is absent until its next report.

**Tests.** `test_an_entity_that_is_driven_and_stopped_does_not_turn_back`, `a_reported_heading_lasts_until_its_entity_is_driven_steered_or_carried`.
