# R1207. A full list of recorders kept out the votes to drop one

**State:** fixed

**Found by.** Trials of [named recorders](../named-recorders.md), by reading the code.

**How it showed.** With six named shares in a world of 4,096 regions, an agency could fill the list to its last byte with halted regions. No vote to drop its recorders would then fit, so it could hold the world for good.

**Cause.** A receipt could list regions that were not its recorder's, and a vote took room like any filing.

**Fix.** Such a receipt is ignored, and an eighth of the list is kept for votes to drop.

**Tests.** `an_agency_that_fills_the_list_to_its_last_byte_can_still_be_voted_out` and `a_receipt_takes_no_room_for_regions_that_are_not_its_recorders`.
