# R726. A test of late recorders failed on a busy machine

**State:** fixed

**Found by.** A run of all tests.

**How it showed.** `RECORDING LOST` did not come within 60 s.

**Cause.** By reading, and not by a trace: the servers trim only when a segment is full, which takes 3,840 flushes. So the test demanded 64 flushes a second.

**Fix.** The tests first wait, for up to five minutes, until every server has filled a segment. The warning must then come within the same 60 s.

**Tests.** Three in `late_recorders.rs`.
