# G4301. A row that waited to hear from its caller was passed by its program's next

**State:** fixed

**Found by.** A tester of [the order of writes](../order-of-writes.md), before that was released.

**How it showed.** A batch retired some entities and spawned each key three times, and the second spawn made the entity. A report also revived a key that another thread had removed just after it, or stopped an entity that it had driven, in 36 rounds of 80. Against other writers, a spawn, a retirement and a spawn ran out of order or stalled.

**Cause.** An overtaken row left its key's queue with only its own batch's rows, and each spawn with a key is a batch of its own.

**Fix.** All of a writer's rows for that key wait together, with any that come meanwhile. They also wait for its later commands to move or end the entity, which supersede their reports if they apply. A spawn that waits for a retirement gives up its turn once it has been answered.

**Cost.** Those rows wait for the first one's ping.

**Tests.** `one_writers_rows_keep_their_order_while_the_first_waits_for_its_caller` and `a_report_that_waits_for_its_caller_does_not_undo_that_writers_later_command`.
