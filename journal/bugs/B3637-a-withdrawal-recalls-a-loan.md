# B3637. "Withdraw the offer" recalls a live loan

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** Pressed just after the other agency had accepted, the button recalled the loan, and said "Withdrawn." A person who is limited to one unit can also lend it away.

**Cause.** Not traced. One command, `recall`, both withdraws an offer and ends a loan.

**Proposed fix.** Let a withdrawal apply only to an offer, or say what it did. Decide whether a right to a unit includes lending it.

**Tests.** None. There was no time to write one.
