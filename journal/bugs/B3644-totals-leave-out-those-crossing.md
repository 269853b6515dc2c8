# B3644. A region's card, the map's header and `baton status` leave out those who are crossing

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** In a pause they gave 6,180, with no "about", where the snapshot had 6,181.

**Cause.** Not traced. They appear to add up regions' own counts, in which a release that is not yet accepted is nobody's.

**Proposed fix.** Count open releases too, or say that the figure leaves them out.

**Tests.** None. The pause must fall between a release and its acceptance.
