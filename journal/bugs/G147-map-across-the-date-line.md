# G147. The map of a world across the date line was empty

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** With `--origin 179.99,-16.8` the map said that all regions were live, and drew none of 2,000 people.

**Cause.** The world's east edge has the longitude -179.99, so the map took the world to be inside out, and never asked for a view.

**Fix.** The map's longitudes go on past 180 (`web/src/model/geometry.ts`). MapLibre draws there only if it repeats the globe, so for such a world it does, and the camera is kept by one copy.

**Cost.** None for other worlds.

**Tests.** `test_a_world_across_the_date_line_is_drawn_on_both_sides_of_it`.

**Attacked.** The first case passes in a browser. A click found the right vehicle on each side of the line. Zooming in east of it, reloading there, and links with either form of the longitude all asked for the right box.
