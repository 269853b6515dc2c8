# B3634. A failed order can leave no message on the map

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** A refusal is never seen if one double-clicks the order's destination, clicks elsewhere during "Sending…", or presses Stop just after another agency has accepted a loan.

**Cause.** An order's outcome lives only in the entity's card.

**Proposed fix.** Keep a failure in sight, with the unit's name, until it is dismissed.

**Tests.** `test_a_refusal_is_seen_though_another_card_is_open_by_then` is expected to fail.
