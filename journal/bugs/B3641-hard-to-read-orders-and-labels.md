# B3641. Some orders, refusals and labels are hard to read

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** At 390 px the report's orders are two or three letters wide. The map's refusals are the API's raw text, so a speed in km/h is refused in metres a second. Zones' tags cover the labels "closed" and "stale".

**Cause.** Not traced.

**Proposed fix.** Stack the report's columns on a narrow screen, word refusals in the form's units, and put those labels on top.

**Tests.** None. There was no time to write one.
