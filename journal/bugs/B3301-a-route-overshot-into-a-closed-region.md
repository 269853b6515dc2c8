# B3301. A route that stayed in its region stopped at the border of a closed one

**State:** fixed

**Found by.** A tester of the regions' rules.

**How it showed.** Of 16 vehicles whose route ran along the border of a closed region, six ended as `refused` at their first waypoint.

**Cause.** A long leg's velocity is rounded to the nearest mm/s, so it could pass its goal by millimetres, and cross a border on which the goal lay.

**Fix.** From format 12 the region rounds such a velocity down, for every plan that has a goal. The first leg of a loaded entity gets the same. It is a correction of the region's, since custom `Rules` call `StandardRules`, which must play stored blocks as it did.
The first attempt kept the velocity and ended the leg a tick sooner. A patrol then turned a tick early, and an existing test of short patrols failed. Rounding down alone would leave a diagonal of 1 mm/s standing for good, so that goes a second at a time.

**Cost.** It needs the new format. A leg can fall short by a millimetre a second, where it missed by half that. The audit's seeded history lost its only crossing rider to the changed legs, so `a_rider_left_behind` doctors a second history, with the same forgery and assertion.

**Tests.** `rounding_takes_no_route_over_a_border_that_it_only_touches` and `no_leg_passes_its_goal_along_either_axis_and_each_gets_nearer`.
