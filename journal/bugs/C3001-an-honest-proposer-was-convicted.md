# C3001. One liar had an honest proposer convicted

**State:** fixed

**Found by.** A tester of the servers' consensus, on real processes, with a program that held one server's key.

**How it showed.** The liar showed the false block of [C3000](C3000-a-refusal-outlived-its-height.md) to all its mates, and proposed nothing at the next height. An honest server proposed the true block, the others accused it, and `baton status` said `PROVEN`.

**Cause.** The accusation rested on a refusal that was remembered from an earlier tip.

**Fix.** That of C3000. A proposer is accused only if every part is in the place after our tip, and the block has failed on that tip.

**Cost.** None. A liar could always avoid an accusation by naming another parent.

**Tests.** `nobody_is_accused_of_a_part_that_a_liar_has_shown_a_height_early`.
