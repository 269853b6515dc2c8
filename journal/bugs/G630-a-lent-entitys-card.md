# G630. The map said that a lent entity was commanded by its lender

**State:** fixed

**How it showed.** The card's "Commanded by" was the entity's own agency, whatever its `lent_to`.

**Fix.** The card names the borrower and the lender, and offers orders only to the borrower.

**Test.** `test_an_engine_is_named_picked_from_a_crowd_and_sent`.
