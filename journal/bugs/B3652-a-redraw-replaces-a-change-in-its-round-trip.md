# B3652. A redraw on the map replaces a change that is made in its round trip

**State:** open

**Found by.** The author of the fix of [B3155](B3155-a-redraw-dropped-a-zones-status.md), by reading.

**How it showed.** If somebody changes a zone's status between the page's reading of the zone and its drawing, the old status comes back.

**Cause.** A drawing gives the whole shape, so the page reads the properties and sends them again.

**Proposed fix.** Let the region refuse a drawing that another has overtaken, or let a drawing change only the outline.

**Tests.** `test_a_redraw_keeps_a_status_that_is_given_in_its_round_trip` is expected to fail.
