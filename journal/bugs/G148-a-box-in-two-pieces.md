# G148. A box that covered the world in two pieces left one out

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** In a world across the date line, a snapshot with `bbox=-179.999,-90,179.999,90` had nobody from east of the line, and no error.

**Cause.** A box that goes nearly round the globe can overlap both ends of the world and miss its middle. A filter has one rectangle, and took the western piece.

**Fix.** Such a box is refused as `invalid` (`gateway/src/filter.rs`). One of 360 degrees, or one that crosses the date line the short way, is answered as before.

**Cost.** Whoever wants both pieces asks twice.

**Tests.** `a_box_that_covers_the_world_in_two_pieces_is_refused`, `test_a_box_across_the_date_line_leaves_nothing_out`.

**Attacked.** The first case passes. Of 256 boxes with edges from -360 to 360, for a world across the date line, 168 were answered, each with exactly those inside it.
Six were refused as two pieces, and 82, none with its west edge below its east, for the order of their corners.
