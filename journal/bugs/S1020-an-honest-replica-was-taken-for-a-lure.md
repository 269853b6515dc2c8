# S1020. An honest replica that answered first was passed over as a liar

**State:** fixed

**Found by.** The simulator, in seeds 2000000000950000049 and 2000000000950000188. The fix of [G1000](G1000-a-liar-lures-a-reader-tick-by-tick.md) caused it, so no release had it.

**How it showed.** "A snapshot of the whole world has not come". A distant client had lost its place in a region, and one server of that group had just lost power. The client got no block of the region for over 2 s.
Those worlds keep under 3 s of ticks, so its snapshot of the present failed as `Trimmed`. No answer was wrong.

**Cause.** Replicas are asked one after another. On a slow link the first refusal names an older tick than the later ones, since the history's end moves meanwhile. Three such cuts in a row counted as a lure, and that replica rested for 2 s.
With another one down, no quorum was left to say that the reader's tick was gone. The snapshot waited behind that reader.

**Fix.** A cut counts only if the tick that it leads to was already in doubt at the cut before. An honest replica that trims as its mates do has got beyond that by then.

**Not taken.** To count each replica's claims by themselves. The logs showed that the same honest one is asked first each time.

**Cost.** A liar that names just what f+1 vouched for at the last cut is not passed over. It keeps the reader one cut behind, so the reader needs two rounds of asking in which nothing is trimmed, where it needed one.
That is by reading the code. An honest server with a much longer history than its mates may still rest for 2 s, if it trims three times while the reader chases it.

**Tests.** `a_replica_is_not_passed_over_for_having_answered_first`, and both seeds. All were seen to fail without the fix. It was not run on real processes.
