# B3637. "Withdraw the offer" recalls a live loan

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** Pressed just after the other agency had accepted, the button recalled the loan, and said "Withdrawn." A person who is limited to one unit can also lend it away.

**Cause.** One command, `recall`, both withdraws an offer and ends a loan, and the page's words go by the button.

**Proposed fix.** Let a withdrawal apply only to an offer, or say what it did. Decide whether a right to a unit includes lending it.

**Tests.** `test_a_late_withdrawal_does_not_end_a_loan_unsaid` is expected to fail. No test shows the lending.
