# G65. The map hid entities that were set aside

**State:** fixed

**Found by.** Not recorded.

**How it showed.** A region held a truck that was set aside, and another entity with its id. The map drew only the other, as live and with no warning. So after a forgery
an operator saw the forged truck, and the real one had vanished.

**Cause.** The map's view was the one listing that left them out, since the page finds rows by id.

**Fix.** The view has them, with state 6, after the live rows, so an id still leads to the live one. The page draws them in magenta and counts them in its footer. In a
sample they take at most half, so they can neither be hidden by a crowd nor hide one. GeoJSON and Cursor-on-Target are sampled in the same way.

**Cost.** `/v1/view` has a sixth state, and may then have an id twice.

**Tests.** `the_maps_view_has_an_entity_that_is_set_aside_after_its_forgery`, `test_an_entity_that_is_set_aside_is_drawn_apart_and_counted`.

**Attacked.** By reading only: the arithmetic of the sample cannot go below zero at any limit.
