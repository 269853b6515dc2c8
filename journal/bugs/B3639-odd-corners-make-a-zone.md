# B3639. The map takes crossed or coinciding corners for a zone

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** Corners that are clicked in a Z are counted one way and shaded another. Three clicks on one spot make a zone. Escape in the name's field discards all corners.

**Cause.** `ZoneDrawing` only counts the corners, and Escape cancels the tool wherever it is pressed.

**Proposed fix.** Refuse an outline that crosses itself or has no area, and let Escape only leave the field.

**Tests.** `test_clicks_on_one_spot_make_no_zone` is expected to fail. No test shows the other two faults.
