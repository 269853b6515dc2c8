# M15. Unsigned schedules took far more than their sender's share of a server

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** In a world of 4,096 regions, a second's worth of them cost a server seconds.

**Cause.** Each check went through every seat to find the seated agencies, and only signatures were charged for.

**Fix.** An edition works that set out once.

**Cost.** None.

**Tests.** `schedules_without_signatures_cost_no_more_than_their_senders_share`.

**Attacked.** The test measured the time on the wall. It now holds the thread's own time on a core to the same 200 ms, of which it takes about 7.
