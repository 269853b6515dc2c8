# B803. A vehicle was drawn inside a region that refused it

**State:** fixed for closed and stopped regions

**Found by.** A tester of the map, in Chromium.

**How it showed.** At ten times real time it was 38 m inside, for a moment.

**Cause.** Between views the page lets each entity go on, whatever lies ahead.

**Fix.** It goes no further than the border of a region that is closed to its kind, or is not sound.

**What is left.** A refusal for a quota, which no page that guesses ahead can know. Take two histories with the same last view, in which the agency has room for one more beyond the border. In one, it spawns an entity there before the vehicle arrives.
Until the next view the page draws both alike, and so one wrongly. To stop at every border would be as far off at each crossing that is accepted, as nearly all are.

**Tests.** "none is drawn inside a region that is closed to it, or has stopped", in `reckoning.test.ts`. In Chromium, with the last view before the border held, a fast vehicle was over 200 m inside before the fix, and on the border after it.
"known issue B803" there is expected to fail.
