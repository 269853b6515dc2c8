# G737. A removal succeeded and left a spawned entity

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** A key was removed with a tick 2 s ahead, spawned, and removed again. The last was `superseded`, and the entity lived on.

**Cause.** A removal was answered by the tick of an earlier one, which says nothing of an entity that a spawn has made since.

**Fix.** A removal that is dated at its call or later ends only by a step that left after it came, and that shows the key free or a later report. One that is dated in the past may be a repeat, and is superseded as before ([A420](A420-first-bugs-of-reports.md)).

**Not taken.** Lowering the key's `revives_from` at the spawn would let a delayed report undo the first removal.

**Cost.** Such a removal always takes a round trip. If one is repeated before its own tick, it also takes an entity that was spawned in between.

**Tests.** `a_removal_from_now_takes_an_entity_that_was_spawned_after_one_that_was_dated_ahead`.
