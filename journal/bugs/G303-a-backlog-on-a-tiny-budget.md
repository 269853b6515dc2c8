# G303. On a tiny budget, a backlog for entities that keep crossing drains too slowly

**State:** open

**Found by.** A sweep of the simulator.

**How it showed.** Seeds 3000503100317 and 3000503100461, after storms of over a minute. Some dozens of one agency's commands were still open 219 s and 84 s after the healing.
The judge allows 15 s, and twice the time that the agency's budget needs for its backlog in full lists. Answers came steadily to the end, and none was wrong.

**Cause.** Traced only in part. Three or four commands were answered every 10 to 15 ticks, which suits the simulator's least budget: 1,500 bytes a second, where the default is 192 KiB.
Lists so short pay for their overhead often. And a copy that waits for budget misses its entity's stay, and is paid for again: in the first seed 214 of 998 copies were turned away.

Seed 10000003000940000672 is one more. That agency has the same budget, and about 970 commands open. Some four were answered in each second, without a break, and 90 were left after 237 s.

It can get worse. With the luck of `40fff6de`, seed 3000085008001 had 107 of that agency's commands answered in 500 ticks after the healing, and 2 or 3 towards the end. Some 160 expired, one of them with no answer in the 15 s before, which the audit does not excuse.
That failed `seeds_that_once_failed_pass`. Take 13 of 32 fails the same way at `c9ae4b2d`, so no change since has caused it. With [M1100](M1100-a-start-missed-a-rotten-checkpoint.md)'s fix the seed has that luck again, and fails. The slowing was not traced.

Seed 10000003000000183009 once left six commands unanswered. It no longer does in 91 takes, but the slowest needs 63 s, and shows the slowing. The agency's budget is used up throughout.
The first 15 s give 249 final answers and 17 `Missed`, and the fourth give 37 and 104. Of those 104, 95 are for two riders whose vehicles a border refuses every 25 ticks, which is [G1001](G1001-a-refused-rider-is-missed.md).
A list holds about two commands by then, and the budget takes about eight ticks to pay for each. So that wait stands in for the long round trip of G1001.

**Fix.** [O31](O31-a-late-client-never-catches-a-circling-entity.md)'s narrows it. The second seed passed 18 takes of 18, and the first failed one of four. In one take of the second, 217 copies were `OutOfOrder` behind one that had missed, and 109 `Missed`.

**Tests.** `a_backlog_on_a_tiny_budget_drains_in_twice_the_time_that_it_costs` is expected to fail.
`a_seed_whose_backlog_outlasts_its_commands_fails_only_by_known_issue_g303` runs seed 3000085008001, and allows it this one failure. When this is fixed, delete that test and `MEETS_G303`.
