# G79. Python raised a plain `ValueError` for a negative tick or region

**State:** fixed

**Found by.** Not recorded.

**How it showed.** `snapshot(tick=-1)` raised "Value out of range: -1", which `except BatonError` did not catch. So did a region, `every_ticks` or an id that its field cannot hold.

**Cause.** Only commands had the errors of their encoding turned into ours.

**Fix.** Reads have too, and the `InvalidError` names the argument.

**Cost.** None.

**Tests.** `test_a_number_that_the_wire_cannot_hold_is_invalid`.

**Attacked.** Seventy bad calls were tried. A number too large for a float, a tuple for an area, and text for a speed, a step or a time still raised Python's own errors, and now raise `InvalidError`.
Worse, `None` was taken for zero: [G95](G95-a-missing-value-was-zero.md).
