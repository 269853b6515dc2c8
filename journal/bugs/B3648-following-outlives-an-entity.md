# B3648. Following outlives a retired entity

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** The camera then stays locked. A replay that jumps past a retirement says "Not found", and a quick replay loses fast entities.

**Cause.** Not traced.

**Proposed fix.** End following at a retirement, and say that the entity has been retired.

**Tests.** None. One that looked for the pressed button passed, since the card hides that button at a retirement.
