# B727. Python's data frame showed no loan

**State:** fixed

**Found by.** A tester of the clients and connectors.

**How it showed.** A lent engine's row named only its lender.

**Cause.** The gateway's columns had no `offered_to` or `lent_to`.

**Fix.** They and the frame have both.

**Cost.** Eight bytes a row, in a message in which any row has a key, a label or a loan.

**Tests.** `test_a_card_and_taks_remarks_name_the_borrower_and_then_its_heir`.
