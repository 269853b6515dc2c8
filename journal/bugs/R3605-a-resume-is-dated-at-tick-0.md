# R3605. The morning's resume is dated at tick 0

**State:** open

**Found by.** A tester who directed an exercise, on real processes.

**How it showed.** A resume was given at tick 169, to a gateway that had yet to hear the servers. The report dated it 00:00:00.

**Cause.** `gateway/src/order_log.rs` logs an unconfirmed tick, which the report believes.

**Proposed fix.** Log a tick only once the clock is confirmed.

**Tests.** None. There was no time to write one.
