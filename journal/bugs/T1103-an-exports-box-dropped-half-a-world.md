# T1103. An export's box left out what was east of the date line

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** In a world across the date line, `baton export --bbox -180,-90,180,90` had only the entities west of the line, and exited with 0. So did the box that a GIS gives as the extent of such a world.

**Cause.** The box was placed once, by its middle. One that goes round the globe meets such a world twice, as the gateway's did in [G148](G148-a-box-in-two-pieces.md).

**Fix.** It is placed as given and a whole turn to either side, and an entity passes if it is in any of the three.

**Tests.** `a_box_has_both_sides_of_a_world_that_lies_across_the_date_line`. It was seen to fail with the box placed once.
