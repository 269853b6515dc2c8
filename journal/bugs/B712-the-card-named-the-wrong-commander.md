# B712. The map named the wrong commander of a lent or inherited entity

**State:** fixed

**Found by.** A tester of the map, in Chromium.

**How it showed.** The card said "Commanded by" the lender, or an agency that had been expelled. So did the remarks of a Cursor-on-Target event.

**Cause.** Both printed the entity's own agency. The gateway named no heir.

**Fix.** A find gives the `commander`, by the members of its tick, and the card shows that. The remarks name it too.

**Cost.** None. In a replay the remarks name the borrower, but no heir.

**Tests.** `test_a_card_and_taks_remarks_name_the_borrower_and_then_its_heir`.
