# W2022. A new disk in a wide world took over 20 s to fetch its history

**State:** fixed

**Found by.** The witness's seed 151002, one of the first two with faults in the world of 66 regions.

**How it showed.** It reported promise 30 broken, since a server with an empty disk said `ok` after 26 s.

**Cause.** The server voted after 3 s, and then fetched its history with one request under way for all of its regions. Each brought 32 blocks, and was followed by a pause of 20 ms. So the time grew with regions times ticks times the round trip.

**The first answer was to give the witness 120 s more** in the wide world. That broke the rule for fault tests, and is undone: the bound is 20 s in every world again.

**Fix.** While answers are short, up to eight regions ask at once, 5 ms apart. After a long answer it asks for one at a time again. Requests that are under way may all get long ones, but a tester saw no harm from that at 20 Mbit/s, where the fetch took 35 s and not 96.
With 66 regions on eight servers at speed 5, and a full history, an empty disk said `ok` after 10.3 s, where it took 20.3. That is one run each, side by side on a busy machine.

**Cost.** A restoring server checks up to 6,400 certificates a second, where it checked 1,600, for a shorter time.

**Tests.** `regions_share_their_round_trips_unless_their_answers_are_long`, and the seed, whose round with the empty disk passes. The seed as a whole [does not](../outside-runs.md#seed-151002-with-its-bound-of-20-s-again), for another cause ([W3313](W3313-the-witness-falls-behind-a-wide-fast-world.md)).
