# G3322. Short of memory, a rush of new watches ends the running ones

**State:** open

**Found by.** A tester of the fixes to bridges, tables and the gateway's budget.

**How it showed.** Under 1 GiB, beside an uneven feed, 150 watches came at once. All ten running ones ended as `exhausted`, and 13 newcomers went on. Format 11 ends none, so the one budget caused this, and G3800 mended it only for newcomers that come one by one.
The budget stays, since without it such a gateway aborts.

**Cause.** By reading, a share settles to its last update's need, and newcomers that overdraw the budget count against its growing again.

**Proposed fix.** Give a running share room beside the running ones only, and settle to its peak of the last minute.

**Tests.** None yet.
