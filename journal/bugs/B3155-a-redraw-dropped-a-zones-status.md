# B3155. A redraw on the map dropped a zone's status and class

**State:** fixed

**Found by.** A tester of the map.

**How it showed.** A zone with `status=evacuate` was drawn again on the map, and the status was gone. The same steps turned a fire's perimeter into a zone.

**Cause.** The map sent a bare outline with the class `zone`, and a drawing replaces the whole shape.

**Fix.** The map reads the shape after its question has been answered, and sends its name, class and properties with the new outline. It draws nothing if the shape cannot be read as it is now. It also compares names as the gateway does: `GROSSER WALD` had replaced `Großer Wald` with no question.

**Left.** A change that somebody else makes within the round trip between that reading and the drawing is replaced. A file or a request still gives the whole shape, as the manual says, since that is how a program takes a property away.

**Cost.** One or two more requests for each drawing.

**Tests.** `test_a_redraw_changes_only_the_outline`, in Chromium, failed without the fix.
