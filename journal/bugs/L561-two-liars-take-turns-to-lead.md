# L561. Two liars that follow each other in the succession can keep the lead

**State:** fixed

**Found by.** A second reader of [L530](L530-a-liar-took-the-lead-back-from-its-heir.md)'s fix. It came with [accounts](../accounts.md), so no release has it.

**How it showed.** Seats 6 and 0 of seven lie. Seat 0 names 5, and makes it fail. Seat 6 is next, and never hands over. When its round fails, 0 is next, with a fresh budget. In made-up time they led for 1,194 ticks of 1,200.

**Cause.** Naming an heir lets the lead go back round the circle, and only seats that had handed over were passed over, while an heir led.

**Fix.** Seats have three standings: clean, predecessor and proven liar. In the first lap, a proposer is passed over while a seat of better standing could lead.
In a term's first 10 s, the predecessors are the 2f-1 seats that had the lead before, however they lost it. While no honest block is committed at most every other leader is honest, so those include every liar that has led.
This replaces L530's rule, and fixes [O71](O71-a-proven-liar-leads-after-a-failed-heir.md). It reads only headers, so a liar gains nothing by having its last block certified in a later round.

**Not built.** A seat whose heir committed no block might name only its own successor. That gives a lone liar a second term, which L530's tests forbid.

**Cost.** Up to 2f-1 more quick rounds if a new leader fails. Liars can have at most 1, 4 or 8 terms in a row at f = 1, 2 or 3, since one may name an accomplice that led before a failed heir.

**Tests.** `two_liars_that_follow_each_other_get_one_term_each`. `liars_that_choose_their_heirs_and_make_them_fail_soon_lose_the_lead` tries every plot on a model of the succession.

**Attacked.** A second reader found no halt, and no way for an honest leader to lose round 0. Within the first lap, an honest predecessor can be passed over for a silent liar, and is charged for that round.
A replica that has restarted knows no predecessors, so such a round can wait for its timeout.
