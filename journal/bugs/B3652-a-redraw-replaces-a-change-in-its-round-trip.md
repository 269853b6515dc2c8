# B3652. A redraw on the map replaces a change that is made in its round trip

**State:** fixed

**Found by.** The author of the fix of [B3155](B3155-a-redraw-dropped-a-zones-status.md), by reading.

**How it showed.** If somebody changes a zone's status between the page's reading of the zone and its drawing, the old status comes back.

**Cause.** A drawing gives the whole shape, so the page reads the properties and sends them again.

**Fix.** The page gives the tick of its reading in `baton-read-at`, and [the region refuses the drawing](../order-of-writes.md) if any of the agency's shapes has been written since. The page then reads and draws again, up to six times.

**Cost.** Beside a program that draws all the time, a redraw takes three round trips, and that program waits for one.

**Tests.** `test_a_redraw_keeps_a_status_that_is_given_in_its_round_trip` failed before.
