# The failing seeds of format 11

**The question.** Does any new seed show a loss or a wrong answer? `baton-lab simulate --mixed --seeds 971000000..971050000` ran at `2a3e9ae8`, and the seeds were replayed at that commit.
49,956 passed and 44 failed. The last six failures were needless changes of leader, and were not replayed: 10000000010971045732, 1000000010971046194, 20000010971047404, 971048577, 10020000010971048681 and 10020000000971049861.
This page has the other 38. No seed reached the paths `BlockUnfair` and `LoneLockHeld`. The servers' code has not changed since, and the client's only in which idle links it keeps.

**None of the 38 is a loss or a wrong answer.** 27 are needless changes of leader, and 11 are answers that came late, had not come, or were `unknown`.
A run ends at its first failure, so what would have followed was not judged. Nothing was fixed. Each new bug has one of its seeds as a test that is expected to fail.

## Answers that were late or missing

| seed | the judge said | what the replay shows | bug |
| --- | --- | --- | --- |
| 1000000010971012115 | a row of the closing batch of reports has failed | A pause at tick 82, proposed at 6.0 s in the storm, came into force at 9.778 s, when the regions had reached tick 156. 5 ms later the client ended its four rows of tick 146 as `unknown`, as it must for ticks that a schedule gives up. The judge excuses such a pause only if the rows end as `paused`. | [L2302](bugs/L2302-a-late-pause-fails-the-closing-reports.md) |
| 2750971013937 | a snapshot has not come 15 s after the healing | One server is silent, and the regions commit to the end. The seed passes with `--demanded-links`, but its links are idle, so it is not R30. The cause was not found. | [L2301](bugs/L2301-a-closing-snapshot-did-not-come.md) |
| 130053000971006995 | clients have region 0 only to tick 2735 | The world was some 2,800 ticks behind at the healing. It caught up at a steady 170 ticks a second, and at that rate needed 3 s more. | [L2303](bugs/L2303-two-backlogs-outlast-the-judge.md) |
| 1000050000971033651 | three batches of reports are unanswered | Batches from the storm ended one after another for all 15 s, and these were the last. | [L2303](bugs/L2303-two-backlogs-outlast-the-judge.md) |
| 20000971024202, 20010971035015, 30000971043704 | 5, 4 and 11 commands are unanswered after 30 to 36 s | The agency is throttled to the last tick. In the first seed answers keep coming. In the second, five commands stayed open for over 15 s, and we did not look at what they were for. | [G303](bugs/G303-a-backlog-on-a-tiny-budget.md), by its signs |
| 10100003000971034232, 100003000971037670 | 108 and 166 commands are unanswered after 295 and 277 s | Backlogs of over 1,300 drain steadily, at four or five a second, as in G303's seed 10000003000940000672. Their budgets were not read. | [G303](bugs/G303-a-backlog-on-a-tiny-budget.md), by its signs |
| 1000001000971015768, 10971027224 | a client timed out waiting for a region | Each has a liar (`Bloat`, `Wedge`) and its smallest link is a fifth of what is needed. Both pass with `--demanded-links`. They were not traced. | [R30](bugs/R30-links-below-the-least.md), by its signs |

## Needless changes of leader

None was traced. Each was replayed with and without `--demanded-links`, and its log was searched for the liar's kind, for pauses and for `InputWanted`.
We did not check that these came at the time of the change.

| signs | seeds | bug |
| --- | --- | --- |
| It passes with `--demanded-links` (8). | 1000000000971017610, 1000971019975, 10971028437, 30000010971032519, 10971006361, 10030000000971023668, 10020000000971039640, 30000010971041742 | [R30](bugs/R30-links-below-the-least.md) |
| A leader is deposed, with a `Grind` liar and pauses (11). | 10000010971001971, 10971006315, 10000010971010013, 10000000010971013055, 1000000010971017001, 10971017750, 10971020375, 11000000010971025038, 10971034351, 1000000010971036321, 1000000010971037581 | [L2142](bugs/L2142-a-liars-rejoins-in-a-pause-move-the-lead.md) |
| A leader hands over, and mates have asked for lists (3). | 10971014003, 10971038140, 10000000000971040160 | [S1030](bugs/S1030-one-long-list-moves-the-lead.md) |
| A leader hands over, and no list was asked for (5). | 30000000971000264, 20000010971000840, 10971008564, 10971009112, 1020000010971027958 | [L2300](bugs/L2300-a-leader-hands-over-beside-a-liar.md) |

**What this says of the method.** `--demanded-links` also changes a run's timing. So a seed can pass with it by luck, as 2750971013937 does, and some of the ten seeds given to R30 may have another cause.
