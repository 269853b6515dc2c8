# M121. A liar that served an honest mate's deleted offer held up the next

**State:** fixed

**Found by.** A second reader, attacking the fix of [M119](M119-a-liar-gives-its-offer-slowly.md).

**How it showed.** By attacking [M119](M119-a-liar-gives-its-offer-slowly.md). A new disk had begun with an honest mate's offer, which that mate then deleted, as it would during a cut.
The liar gave both that checkpoint and its own slowly. The disk voted after 17 s, as it had before M119's fix, and that time grows with the size.

**Cause.** The f+1 downloads were counted by who had offered them. But any mate may serve any of them, so one liar could keep them all going.

**Fix.** They are counted by who serves them, and no mate counts for two (`Offers::one_server_each`). So of f+1, one is served by an honest mate.
A download with no such mate of its own gives way to the next offer. The oldest that an honest mate serves never does.

**Cost.** None.

**Tests.** `a_liar_that_serves_an_honest_mates_deleted_offer_does_not_hold_up_the_next`, which fails without the fix. With it the disk votes after 1.5 s.

**Attacked.** By reading only, and nothing was found. At most f+1 downloads are kept, and a liar that refuses one loses only that place.
