# G743. A report straight after a confirmed retirement was superseded

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** `retire(id)` and then `report(key)`, with no tick, left nine keys of ten with no entity.

**Cause.** A retirement counts as a removal from its tick, and is answered within that tick. So the report was given the same one, and lost.

**Fix.** A report that came with no tick moves to the next, if it meets a removal from its own that is not behind it in the same client's queue.

**Not taken.** Dating every such row a tick ahead would let it supersede the caller's next one, if that names the tick that is due.

**Cost.** None.

**Tests.** `an_undated_report_in_the_tick_of_a_confirmed_retirement_makes_an_entity`.
