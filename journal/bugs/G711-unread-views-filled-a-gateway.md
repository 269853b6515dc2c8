# G711. Views that nobody read stayed in a gateway's memory

**State:** fixed

**Found by.** A tester of size, time and exhausted resources.

**How it showed.** 120 callers asked for `/v1/view?limit=500000`, and read nothing. The gateway went from 161 to 2,073 MiB, and still had 1,926 MiB 35 s later.

**Cause.** An answer that was made whole was in no budget, and had no deadline.

**Fix.** Any such answer to a read, of over 64 KiB, counts among those that are read slowly, and is cut off after 30 s with no reading. In the same trial 78 callers were refused, the peak was 1,185 MiB, and 213 were left.

**Cost.** One more copy of such an answer. gRPC's `GetWorld` and `Find` are not covered.

**Tests.** `whole_answers_that_are_not_read_fill_a_budget_until_they_are_cut_off` tests the budget and the deadline. `test_views_that_are_not_read_are_refused_before_they_fill_the_gateway` goes through the route.
