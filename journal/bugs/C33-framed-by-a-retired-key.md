# C33. A server that had missed an amendment convicted an honest mate for good

**State:** fixed

**Found by.** Somebody who was looking for more bugs like [C30](C30-a-retired-proof-of-a-fork.md).

**How it showed.** In made-up time, by looking for more of [C30](C30-a-retired-proof-of-a-fork.md)'s kind. A leaver's key and one liar accused an honest proposer, before servers that did not yet know of the amendment.
They kept the proof after they had learnt of it, listed it in their status, and passed over that mate as a leader.

**Cause.** A proof of a false block is refused once its region's seats have changed, since one retired key and f liars can make one. But a server that was off during the amendment, or has an empty disk,
learns of it only from its peers, and a liar can be quicker than they. What the server had stored by then was never looked at again.

**Fix.** After an amendment, and at each start, a server drops a proof of a false block unless more than f of its accusers keep their seats (`Evidence::has_lapsed`).
A forged one needs a leaver among them. Until it has heard of the amendment, the server still believes the proof.

**Cost.** A true conviction is forgotten too if one of its f+1 accusers leaves, and that liar may lead again until it next lies. Replacing the liar itself leaves the proof standing, and a proof of equivocation never lapses.

[K32](K32-a-true-conviction-lapses.md) has since ended that cost.

**Tests.** `a_conviction_stands_unless_its_proof_needs_a_leavers_word_and_came_after_the_amendment`.

**Attacked.** By reading, and by planting the bug. Every accuser's seal is checked and no seat counts twice, so a forged proof cannot be padded, and a new key is a new server.
Convictions decide only whom a replica waits for, so replicas need not drop one at the same moment. A liar is rid of a true one only by an amendment, and not of one for equivocation.
A third reader showed that only the first proof against a liar is kept, so its lapse also forgets a second that would have stood. That costs what any lapse does: the group keeps up, and the liar's next false block convicts it again,
also after a restart (`a_lapsed_proof_does_not_keep_the_next_from_convicting_for_good`). It was left so, since a liar could multiply proofs that were kept by region or by accusers, and every segment and status repeats them.
