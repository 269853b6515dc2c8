# B3645. The map says "No contact with the gateway" beside a halted region

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** It showed for a second or two while the density was on. The density has since [changed](G3206-halted-region-freezes-density.md), and this was not tried again.

**Cause.** The gateway's patience and the page's are both 3 s.

**Proposed fix.** Have the page wait for longer than the gateway does.

**Tests.** None. It is a race between two equal waits.
