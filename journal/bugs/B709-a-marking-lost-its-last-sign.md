# B709. A DIS marking lost its last signs

**State:** fixed

**Found by.** A tester of the bridges.

**How it showed.** `Crew A+` and `Crew A-` were both `Crew A`.

**Cause.** `dis-rs` 0.14 strips whatever is not a letter or a digit from a marking's end.

**Fix.** The bridge reads the PDU's own 11 bytes.

**Cost.** None.

**Tests.** `test_a_marking_keeps_its_last_sign`.
