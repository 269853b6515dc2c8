# G4506. An overtaken command undoes its own program's later report

**State:** open

**Found by.** A second tester of [the order of writes](../order-of-writes.md), which caused it. It takes no fault, but the calls must overlap.

**How it showed.** Just after another program's order, a retirement and then a report were both `applied`, and the key had no entity. That was in 37 of 60 rounds, and in none at `91fc6f47`.

**Cause.** The command waits for a ping in the commander's queue, and rows wait only for commands that were given up (`commands/precedence.rs`).

**Fix.** Not tried. See [G4505](G4505-a-report-revives-what-was-retired-just-after.md).

**Tests.** `test_one_gateways_writes_to_a_key_keep_their_order`, which is expected to fail. It does not force the order.
