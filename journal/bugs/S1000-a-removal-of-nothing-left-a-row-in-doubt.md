# S1000. A removal that found its entity gone left an older report in doubt

**State:** fixed

**Found by.** A sweep of the simulator.

**How it showed.** Seed 1000000000940000588. After the healing, a report of an agency that was full ended at once as `unknown`, while its batch's other rows were refused as over the quota.
It had had no effect. So no answer was false, but a caller was left in doubt for no reason.

**Cause.** The report waited behind a removal of its key, which left for an id whose creation had just failed. The region answered `Gone`.
A removal that cancels a reservation is answered so too, so the client took every such answer for one that may have acted, and put all the rows of that turn in doubt.
A newer report then led the turn and was rejected, which for a row in doubt means `unknown`.

**Fix.** A removal that acts is answered with its own tick. A `Gone` with any other tick shows that it did nothing.

**Cost.** None.

**Tests.** `a_removal_that_finds_its_entity_gone_leaves_no_row_in_doubt` failed without the fix. The seed passes with it.
