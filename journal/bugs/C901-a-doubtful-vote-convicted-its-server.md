# C901. A doubtful vote convicted an honest server

**State:** fixed

**Found by.** A reader, as a lead. It was shown in made-up time, and not on real processes.

**How it showed.** A disk came back from a power cut without its last prevote, and the one mate that had that was cut off. The server voted again, and said that it doubted its disk. The mate later kept the two votes as an equivocation, for good.

**Cause.** A conflict of votes did not look at the doubt.

**Fix.** A replica makes no evidence of two votes if either is doubtful. It keeps the first, as before, so no count changes. Stored proofs still verify.

**Cost.** A liar that calls its prevotes and precommits doubtful is not convicted by them. They count only among 2f+2, and it could always avoid a conviction by showing each mate one. Two proposals still convict.

**Left.** By reading, such a disk is still named if it proposes again in a round whose proposal it has lost, or if a liar puts its two votes together. Both need a disk that votes before it has rejoined, which is [K68](K68-a-doubtful-disk-votes.md).

**Test.** `a_doubtful_vote_that_contradicts_a_lost_one_convicts_nobody` was seen to fail without the fix.
