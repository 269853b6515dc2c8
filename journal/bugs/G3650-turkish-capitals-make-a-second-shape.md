# G3650. `IŞIK` draws a second shape beside `Işık`

**State:** open

**Found by.** A reader of the journal. It is the rest of [G955](G955-turkish-capitals.md).

**How it showed.** Filters take the two names for one. But drawing `IŞIK` leaves `Işık` as it was, and adds a shape. They are also two in an event list, and in the groups of a count.

**Cause.** A name's key is its folding, and no folding can join these two without joining `Kir` to `Kır`.

**Proposed fix.** Keep the keys. Before drawing a new name, look among the agency's shapes for one that matches it, and take that one or refuse.

**Tests.** `test_a_turkish_name_in_capitals_makes_no_second_shape` is expected to fail.
