# G803. gRPC's single answers were outside the budget for unread ones

**State:** fixed

**Found by.** The author of the fix of G711, by reading.

**How it showed.** With that budget full, `GetWorld` still made a long answer, which would wait for its reader without bound. So would `GetStatus`, and `Find` with proofs.

**Cause.** Only HTTP's routes had the layer that counts a whole answer.

**Fix.** These three calls have it too.

**Cost.** One more copy of each answer.

**Tests.** `a_long_answer_is_refused_while_unread_ones_fill_the_budget`.
