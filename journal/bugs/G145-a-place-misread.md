# G145. A place was misread if it was an array, or had four numbers that disagreed

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** In a world at 8.5 E, 47.3 N, a spawn `"at": [8.51, 47.31]` was applied at 8.51 m east and 47.31 m north, over a kilometre from the place meant.
A place with all four numbers went by `x_m` and `y_m`, whatever its `lon` and `lat` said.

**Cause.** Serde reads an array as a struct's fields in order. And the gateway looked no further once it had found the metres.

**Fix.** A place in JSON must be an object (`gateway/src/api/place.rs`). One with all four numbers is taken only if they agree within 0.1 m, as the gateway's own do. One with three is refused.

**Cost.** A client that changes one pair of a place that it was given must leave out the other.

**Tests.** `a_place_is_never_read_from_an_array`, `a_place_whose_degrees_and_metres_disagree_is_refused`, `test_a_place_may_have_all_four_numbers_only_if_they_agree`, `test_a_bad_command_says_what_to_change`.

**Attacked.** The first case passes on a real gateway. Arrays were refused in a goto, a route, a patrol and an orbit too. The gateway's own places were taken back, on both sides of the date line,
also with their degrees rounded to six places. At five places most were refused. A pair with nulls for the other two was taken, and an unknown field is still refused.
