# M241. One lying seat could make the clock leap by backdating its entry

**State:** fixed

**Found by.** A reader of the council.

**How it showed.** After three failed rounds, a proposer dated its entry 2.5 s early and added a true commit of the present tick. The clock leapt 50 ticks, and ticks that had been played got other times. No agency had signed anything.

**Cause.** A proposer's time may be up to 5 s off in later rounds, and a region counts as ahead from 2 s on. That was judged by the proposer's time alone.

**Fix.** A seat prevotes a leap only if the frontier is ahead by its own time too.

**Cost.** A round can fail if a region is almost exactly 2 s ahead. A liar can still backdate a leap that is called for, which makes that one up to 5 s longer.

**Tests.** `a_proposer_cannot_make_the_clock_leap_by_backdating_its_entry`.
