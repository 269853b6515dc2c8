# M1000. Too many trusted disks completed an old round, and a certified block was lost

**State:** fixed

**Found by.** The author of [K100](K100-trusted-disks-lose-blocks.md)'s fix, by reading. It was then shown on whole servers in made-up time, in a region and in the council.

**How it showed.** One survivor alone saw a polka, and precommitted. The others certified another block in the next round, which only a client could have seen. Two of those lost their disks, and both were trusted, against the procedure.
The survivors' repeated prevotes led them back into the older round, where they precommitted too. The height had two certificates, and the group went on with the wrong one.

**Cause.** A trusted disk followed its guides in its prevote, but not in its precommit.

**Fix.** It precommits a block only after f+1 guides have, in that round (`Driver::follow_guides`). Any later polka then needs one of those, and it is locked. It takes no lone lock, even with `--one-vote`.
K100 feared that a split among the guides would halt the round. So once f+1 of them are done with the step, and too few agree, it precommits nothing. If at most f are trusted, no quorum of precommits could have formed before that.

**Rejected.** Counting the trusted disks in `baton trust-disk`: a server's machine has no client's key, and two operators may run it at once.

**Cost.** One more hop in each of the two or three heights before a trusted disk has rejoined. No format changes.

**Not checked.** The schedule needs single votes to be lost, so it was not forced on real processes. The procedure for lost disks was run there again. The model has two rounds, since three took over five minutes.

**Tests.** `too_many_trusted_disks_do_not_complete_a_round_before_a_survivors_lock` and `too_many_trusted_seats_do_not_complete_a_round_before_a_survivors_lock` were seen to fail without the fix.
In the model, `trusted_seats_must_follow_their_guides_in_both_votes_of_a_round`.
