# G79. Python raised a plain `ValueError` for a negative tick or region

**State:** fixed

**How it showed.** `snapshot(tick=-1)` raised "Value out of range: -1", which `except BatonError` did not catch. So did a region, `every_ticks` or an id that its field cannot hold.

**Cause.** Only commands had the errors of their encoding turned into ours.

**Fix.** Reads have too, and the `InvalidError` names the argument.

**Cost.** None.

**Tests.** `test_a_number_that_the_wire_cannot_hold_is_invalid`.
