# G3322. Short of memory, a rush of new watches ends the running ones

**State:** fixed

**Found by.** A tester of the fixes to bridges, tables and the gateway's budget.

**How it showed.** Under 1 GiB, beside an uneven feed, 150 watches came at once. All ten running ones ended as `exhausted`, and 13 newcomers went on. Format 11 ends none, so the one budget caused this, and G3800 mended it only for newcomers that come one by one.
The budget stays, since without it such a gateway aborts.

**Cause.** A share settles to its last update's need, and newcomers that overdraw the budget count against its growing again.

**Fix.** Shares have an age. One that runs and does not fit beside all others may still grow if it fits beside its elders. What the younger ones hold is already missing from the memory that is measured,
but for what has been claimed in the last second, which counts too. So a full budget ends the young.

**Other options.** Neither was built. To count only running shares helps until the newcomers have their tables, since they then run too. To keep the last minute's peak lets fewer watches in, and does not help one that needs more than before.

**Cost.** Together the shares can hold more than is free. A claim that does not fit adds up its elders.

**Tests.** `once_newcomers_have_overdrawn_the_budget_only_the_old_can_grow` and `shares_that_grow_at_once_take_no_more_than_is_free_though_the_youngest_are_first`.
