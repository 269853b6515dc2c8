# A440: A GeoJSON layer did not say that it was a sample

**State:** fixed

With `limit`, `/v1/entities.geojson` left entities out, and nothing in the answer showed it. TAK's feed and the map's view both said so.
It was found by reading, while samples were given priorities.

**Fix.** The collection has `left_out`.

**Test.** `test_a_feed_keeps_the_important_and_takes_its_symbols_from_their_types` in `tests/test_labels.py`.
