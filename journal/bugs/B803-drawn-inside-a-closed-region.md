# B803. A vehicle was drawn inside a region that refused it

**State:** fixed for closed and stopped regions

**Found by.** A tester of the map, in Chromium.

**How it showed.** At ten times real time it was 38 m inside, for a moment.

**Cause.** Between views the page lets each entity go on, whatever lies ahead.

**Fix.** It goes no further than the border of a region that is closed to its kind, or is not sound.

**What is left.** A refusal for a quota is not known beforehand. To stop at every border would make each crossing stutter.

**Tests.** "none is drawn inside a region that is closed to it, or has stopped", in `reckoning.test.ts`. In Chromium, with the last view before the border held, a fast vehicle was over 200 m inside before the fix, and on the border after it.
