# K31. A spare's leaked key could not be retired

**State:** fixed

**Found by.** A second reader. It is what [T28](T28-replacing-a-spare.md) left.

**How it showed.** `baton amend propose replace` refused a server with no seat. Its key stayed good, and a `move` with no `--to` could give it seats.

**Cause.** Only the loss of its last seat retired a server.

**Fix.** `Clause::Retire`, which is its agency's own affair. `replace` adds it for a spare.

**Cost.** A new clause in format 10.

**Test.** `a_spare_that_is_replaced_is_retired`. It takes the place of T28's, which demanded the refusal.
