# L37. One replica's refusal renewed itself, and a liar slowed every height for good

**State:** fixed

**How it showed.** The link from an honest leader to one mate was slow for six seconds, in a group of four. A liar seemed near to that mate and distant to the other two.
From then on the region stayed 1.4 s behind, though the link had mended. Before [L35](L35-a-refusal-outran-a-distant-vote.md) it was 0.6 s in the same test, and only while blocks held commands.

**Cause.** The mate refused the leader's blocks, so each needed the liar's vote, and the other two waited for that. To them the liar's distance explained the lag.
To the mate it did not, so it charged [the loan](L3-excuses-add-up.md), which made it refuse the next blocks, and so on.

**Fix.** If a replica has made up its mind to refuse a height, does so, and is overruled, that height is no reason to refuse more. No tick then counts as due before it ended.
The height is still charged. A lying leader gains next to nothing: f+1 honest replicas did vote for its block, and those refuse together as before.

**Cost.** None in speed. While a leader's link to one mate stays slow, a liar that seems distant can still add 0.8 s to each height, and so keep that leader in its seat.
The others cannot tell this from a liar that refuses and an honest mate that is distant, where they must wait.

**Tests.** `a_liar_that_seems_distant_cannot_keep_a_region_behind_once_a_slow_link_has_mended`.
