# G4507. One gateway's order is kept only under one writer's name

**State:** open

**Found by.** A second tester of [the order of writes](../order-of-writes.md), which caused it. It takes no fault, but the calls must overlap.

**How it showed.** Just after another program's order, a report revived a key that its program had removed later. That was in 49 of 60 rounds over HTTP with no `baton-writer`, and in 37 of 60 from Python while it gave up calls for another entity.

**Cause.** `Parking` compares writers' names. A call with no `baton-writer` has a name of its own, and Python takes a new one whenever it gives a call up.

**Fix.** Not tried. Go by arrival, and not by name. See [G4505](G4505-a-report-revives-what-was-retired-just-after.md).

**Tests.** None yet.
