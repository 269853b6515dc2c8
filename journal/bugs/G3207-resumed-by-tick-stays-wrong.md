# G3207. A watch that is resumed by tick stays wrong

**State:** fixed

**Found by.** A tester of reads.

**How it showed.** The last update had a stale region. After a resume by its tick and `world`, with nothing stale, the table kept a retired engine and lacked a new one.

**Cause.** Only a cursor says that its update was whole, but a plain tick was trusted as one.

**Fix.** A plain tick is answered with `reset`. In a replay it still says where to begin.

**Cost.** One more whole table for a reader that keeps no cursor.

**Tests.** `test_a_watch_that_is_resumed_by_a_plain_tick_begins_with_a_snapshot`.
