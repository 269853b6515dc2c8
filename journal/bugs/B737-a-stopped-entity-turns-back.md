# B737. An entity that is driven and then stopped faces as it was last reported

**State:** open

**Found by.** A tester of the bridges' fixes.

**How it showed.** An engine was reported facing west, driven east and stopped. DIS and Cursor-on-Target then had it facing west.

**Cause.** A `Drive` leaves an entity's last report in place. Once it stands, its state says neither that it was driven nor which way it went.

**Fix.** None. A `Drive` would have to change the stored heading, which takes a new format. Undoing [B726](B726-the-feeds-gave-wrong-headings.md) would be worse: every entity that stands, this one too, would face north in TAK.

**Cost.** None.

**Tests.** `test_an_entity_that_is_driven_and_stopped_does_not_turn_back`, which is expected to fail.
