# B716. A backdrop with a place that is not on earth broke the map's labels

**State:** fixed

**Found by.** A tester of the map, in Chromium.

**How it showed.** A named point with its axes swapped, in metres or empty gave an uncaught error. No hatching or closure was drawn after it.

**Cause.** The gateway checked no coordinates, and `map.project` throws at such ones.

**Fix.** `baton gateway` refuses the file, and names the feature and the place.

**Cost.** A gateway with such a file no longer starts.

**Tests.** `test_a_backdrop_with_a_place_that_is_not_on_earth_is_refused`.
