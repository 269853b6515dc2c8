# L37. One replica's refusal renewed itself, and a liar slowed every height for good

**State:** fixed

**Found by.** A second reader, attacking the fix of [L35](L35-a-refusal-outran-a-distant-vote.md).

**How it showed.** The link from an honest leader to one mate was slow for six seconds, in a group of four. A liar seemed near to that mate and distant to the other two.
From then on the region stayed 1.4 s behind, though the link had mended. Before [L35](L35-a-refusal-outran-a-distant-vote.md) it was 0.6 s in the same test, and only while blocks held commands.

**Cause.** The mate refused the leader's blocks, so each needed the liar's vote, and the other two waited for that. To them the liar's distance explained the lag.
To the mate it did not, so it charged [the loan](L3-excuses-add-up.md), which made it refuse the next blocks, and so on.

**Fix.** If a replica has made up its mind to refuse a height, does so, and is overruled, that height is no reason to refuse more. No tick then counts as due before it ended.
The height is still charged, unless it was refused for the loan ([L50](L50-a-refusal-renewed-by-long-lists.md)). Since [L41](L41-refusals-in-turns.md) this holds only for a replica that is alone in refusing.

**Cost.** None. What a liar can do while the link stays slow is [L39](L39-a-slow-leader-kept-in-its-seat.md).

**Tests.** `a_liar_that_seems_distant_cannot_keep_a_region_behind_once_a_slow_link_has_mended`.

**Attacked.** Some thousands of lying leaders delayed their mates in turns, to have each refusal overruled alone. The worst did break the bound, but by just as much without this fix ([L40](L40-mates-kept-waiting-in-turns.md)).
A censor gains nothing, since a block that leaves an input out is refused whoever was overruled. The test fails without the fix, at 12 ticks.
