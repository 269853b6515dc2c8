# R101. The judge guessed how far a region had got

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 3000084008084 the roamer asked for an old checkpoint, and was told that region 1 keeps nothing from before tick 252. The judge took that for a tick that must still be kept.

**Cause.** The system was right. Three honest replicas were at tick 312, and the world keeps 55 ticks.
The judge went by the newest tick that any client had been shown of any region, which was 298, or that was due, which was 285: a pause had just outranked the schedule by which the region had run.
That guess was also too lax. It let a region that lags call ticks gone by how far the clock or another region had got, and it allowed one tick more for clocks.

**Fix.** The judge notes how far an honest server's replicas are whenever it speaks to the roamer (`Judge::note_played`). Nothing may be called gone that is within `keep_ticks` of that, in that very region, with no margin.
The observer and the commander may never be told so, as before.

**Cost.** None to the system.

**Tests.** The seed is in `seeds_that_once_failed_pass`. With this change alone it passes, on the same course.
With servers that keep 20 ticks too few, the old judge failed 4 of the first 40 long storms, and the new one fails those and a fifth.

**Attacked.** The old judge was wrong: the promise is the last `keep_ticks` of each region, and says nothing of the clock or of what clients have seen. The new one is stricter.
With servers that keep 20 ticks too few, both failed the same 7 of 30 long storms. With 10 too few, the old one failed 1 of 40, and the new one that and two more. Neither notices 4 too few in those 40.
