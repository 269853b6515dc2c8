# B803. A vehicle was drawn inside a region that refused it

**State:** fixed

**Found by.** A tester of the map, in Chromium.

**How it showed.** At ten times real time it was 38 m inside, for a moment.

**Cause.** Between views the page let each entity go on, whatever lay ahead.

**Fix.** It goes no further than the edge of its region, until a view has it in the next. A first fix stopped it only before a region that was closed or not sound. That left refusals for a quota, which no page can foresee, and closures that its status did not have yet.
A tester then saw a truck that slowed before the border drawn up to 14 m inside, since the error that is eased out was added after the limit. Easing now takes nothing further out of its region than it was drawn already.

**Cost.** An entity that is accepted is drawn at the border until the next view, a quarter of a second later at most, and then eased on. That is up to 5 m at 20 m/s, and 50 m at ten times real time.
One that a view caught in its handoff already stood there.

**Checks.** In Chromium, in a world with an `entities_max` of 1, the last view before the border was held. The region refused the truck. It was drawn about 40 m inside before the fix, and on the border after it.

**Tests.** `test_a_truck_is_not_drawn_in_a_region_that_has_yet_to_accept_it`, in Chromium, which was seen to fail without the fix.
"none is drawn inside a region that has yet to accept it", in `reckoning.test.ts`, has the cases of the first fix's test and of the one that was expected to fail.
"one that slows before a border is not eased over it", there too, was seen to fail without the limit on easing.
