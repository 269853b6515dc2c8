# B3635. The map goes on showing old outcomes

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** A region was closed on the map, and opened with `baton send`. Its card still said in green that it was closed. If somebody else closes it to aircraft, the checkboxes keep the old kinds.
"Offered." outlasts a decline, "Accepted." a recall, "is drawn" an erasure, and "the world is paused" a resume.

**Cause.** `useOrders` keeps an outcome until the next order.

**Proposed fix.** Drop an outcome when the state that it describes changes, and take the checkboxes from the region.

**Tests.** `test_a_card_does_not_call_a_reopened_region_closed` is expected to fail. No test shows the other outcomes.
