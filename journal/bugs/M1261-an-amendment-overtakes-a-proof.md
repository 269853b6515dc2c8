# M1261. A lying proposer voids a proof by having an amendment enacted first

**State:** fixed

**Found by.** An attempt to refute the limit that was left of [M832](M832-evidence-that-readers-refuse.md).

**How it showed.** Every honest seat held the proof of a false block, and a bill that replaces one of its accusers. The proposer left the proof out, and the bill was enacted. The proof could then not be verified, and nobody stood convicted.
Both wait together after the council has been halted. A liar can also time its lie by the bill.

**Cause.** Leaving business out was no fault, since the next proposer brings it. But an amendment can make it too late for that.

**Fix.** A seat neither proposes nor prevotes an amendment while it has a proof to bring that could lapse (`charges::come_first`). Two votes never lapse, so they delay nothing.

**Cost.** Each server that proposes a false block can delay an amendment by one entry, once. To ask whether this amendment voids this proof would spare that, but each seat would have to work out the next edition for each agenda.

**Test.** `a_lying_proposer_cannot_void_a_proof_by_having_an_amendment_enacted_first`.
