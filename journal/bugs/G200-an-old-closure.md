# G200. An old `close` undid a later, acknowledged opening

**State:** fixed

**Found by.** An outside check of format 8, on real processes.

**How it showed.** A `close` was sent 1.3 s into an outage, and ended as unknown. After the resume the same gateway opened the region at tick 24, and the old `close` applied at tick 48.

**Cause.** The client gave up its commands when the clock went back. Only an entity's dedup counter kept those from undoing later ones, and a closure has no entity.

**Fix.** No command is given up. Each has [one copy outstanding](../one-copy.md), and the next waits for it.

**Cost.** After an outage a later command may wait up to two seconds for an earlier one's date.

**Tests.** `an_order_from_an_outage_neither_undoes_nor_long_holds_up_a_later_one`.
