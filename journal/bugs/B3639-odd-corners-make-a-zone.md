# B3639. The map takes crossed or coinciding corners for a zone

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** Corners that are clicked in a Z are counted one way and shaded another. Three clicks on one spot make a zone. Escape in the name's field discards all corners.

**Cause.** Not traced.

**Proposed fix.** Refuse an outline that crosses itself or has no area, and let Escape only leave the field.

**Tests.** None. There was no time to write one.
