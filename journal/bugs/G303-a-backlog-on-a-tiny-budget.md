# G303. On a tiny budget, a backlog for entities that keep crossing drains too slowly

**State:** fixed in part

**Found by.** A sweep of the simulator.

**How it showed.** Seeds 3000503100317 and 3000503100461, after storms of over a minute. Some dozens of one agency's commands were still open 219 s and 84 s after the healing.
The judge allows 15 s, and twice the time that the agency's budget needs for its backlog in full lists. Answers came steadily to the end, and none was wrong.

**Cause.** Three or four commands were answered every 10 to 15 ticks, which suits the simulator's least budget: 1,500 bytes a second, where the default is 192 KiB.
Lists so short pay for their overhead often. And a copy that waits for budget misses its entity's stay, and is paid for again: in the first seed 214 of 998 copies were turned away.

Seed 10000003000940000672 is one more. That agency has the same budget, and about 970 commands open. Some four were answered in each second, without a break, and 90 were left after 237 s.

It can get worse. With the luck of `40fff6de`, seed 3000085008001 had 107 of that agency's commands answered in 500 ticks after the healing, and 2 or 3 towards the end. Some 160 expired, one of them with no answer in the 15 s before, which the audit does not excuse.
That failed `seeds_that_once_failed_pass`. Take 13 of 32 fails the same way at `c9ae4b2d`, so no change since has caused it. With [M1100](M1100-a-start-missed-a-rotten-checkpoint.md)'s fix the seed has that luck again, and fails.

Seed 10000003000000183009 once left six commands unanswered. It no longer does in 91 takes, but the slowest needs 63 s, and shows the slowing. The agency's budget is used up throughout.
The first 15 s give 249 final answers and 17 `Missed`, and the fourth give 37 and 104. Of those 104, 95 are for two riders whose vehicles a border refuses every 25 ticks, which is [G1001](G1001-a-refused-rider-is-missed.md).
A list holds about two commands by then, and the budget takes about eight ticks to pay for each. So that wait stands in for the long round trip of G1001.

The slowing has three causes, which the answers to that agency's copies show.

1. **Riders were never awaited.** In the failed take, two riders of refused vehicles had 290 copies `Missed`, of 899 sent. Near the end, 80 of the agency's 143 answers were.
2. **A vehicle was awaited for only 32 ticks after its refusal,** and a list waits about as long for the budget. A fifth of the copies missed.
3. **Lists held 128 bytes,** or two commands, and a list itself costs as much as two. That alone used up the judge's factor of two.

**Fix.** [O31](O31-a-late-client-never-catches-a-circling-entity.md)'s narrowed it. Now [answers count as proof of a rider's moves](../chase.md#what-answers-prove), a refused entity is awaited for 200 ticks, and a list may always hold 512 bytes.

| seed | failed takes before | after | median recovery before | after |
| --- | --- | --- | --- | --- |
| 3000085008001 | 1 of 32 | 0 of 96 | 162 s | 63 s |
| 3000503100317 | 1 of 12 | 0 of 100 | 134 s | 105 s |
| 3000503100461 | 3 of 12 | 0 of 100 | 75 s | 52 s |

Half of the last two seeds' later takes had a chain for each region, and their medians are of the other half.

**Cost.** On such a budget, a new command waits about 37 ticks behind another's full list.

**What is left.** A command that has expired is still sent, since only a region can say so, and the oldest go first. So once a backlog is older than a command's life, the budget goes to answering `Expired`, and all the rest expire too.
One of the 96 takes got so far: 98 commands expired, within what the audit excuses. So a rarer take of that seed may still fail. No fix was tried.
Ending such commands in the client would give an answer that no block holds. Sending them last would answer them out of order, and never under a lasting overload.

**Tests.** `a_backlog_on_a_tiny_budget_drains_in_twice_the_time_that_it_costs` was expected to fail, and passes. Seed 3000085008001 is back in `seeds_that_once_failed_pass`, with no excuse.
`commands_that_have_expired_leave_the_budget_to_those_that_have_not` is expected to fail.
