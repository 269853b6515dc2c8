# G4508. A removal that waits for its caller is merged with later writes

**State:** open

**Found by.** A second tester of [the order of writes](../order-of-writes.md), which caused it. It takes no fault, but the calls must overlap.

**How it showed.** Just after another program's order, a removal, a report and a drive left the key with no entity. A report and then a drive left the entity at its old place. Such cases went wrong in 44 of 60 rounds.

**Cause.** `Parking::on_applied` ends every earlier report, even one that is for the key's next entity, or whose position the command does not replace.

**Fix.** Not tried. The command should wait behind those rows. See [G4505](G4505-a-report-revives-what-was-retired-just-after.md).

**Tests.** `test_one_gateways_writes_to_a_key_keep_their_order`, which is expected to fail. It does not force the order.
