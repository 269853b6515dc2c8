# A800. A borrower's invitation outlasted the loan

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** After a recall, the former borrower's people boarded the lender's bus. No read showed the lender why.

**Cause.** A recall changed only the loan.

**Fix.** From [format 10](../format10.md), the end of a loan withdraws the invitation. Giving the lender's own back would need a second field in each entity.

**Cost.** A lender that had invited an agency before the loan invites it again.

**Tests.** `a_borrowers_invitation_ends_with_the_loan_but_for_blocks_of_format_9`, and for the audit `each_step_of_a_loan_is_for_one_side_or_both`.

**Attacked.** A lender that is its borrower's heir ends the loan by a new offer. That left the invitation, and the audit called the world broken. See `an_offer_by_the_borrowers_heir_ends_the_loan_and_its_invitation`.
