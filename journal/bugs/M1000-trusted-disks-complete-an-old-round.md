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
A liar's precommit for nothing counts as a guide that is done. So f of those and the first honest precommit make a trusted disk precommit nothing, though f+1 honest ones are on their way.
A liar that does so in each round could halt a group that `trust-disk` used to revive, such as four servers with one lost disk and one liar. The trusted and the lying then exceed f.
This is from reading: with the lab's `stall` liar the group revived in under a second, with the fix and without. It might be closed by giving up only when the other guides could no longer make f+1, or after a step's timeout.

**Verdict of a tester.** Keep it: sound in regions, and no fork or halt within the procedure. On real processes 175 of 175 revivals succeeded, in 16 settings, and none of 9,986 confirmed spawns was missing. Not run: all 3f+1 disks lost, and a council of twelve.
By reading, the tester found the council's part incomplete. `Sitting::advance` logged votes once before it had asked the guides, and a `Polka` message feeds the driver between two calls.
So a trusted seat could still precommit alone, or panic by proposing in a later round while it held a precommit. The test could not see that, since it dropped every such message.
That call went with the fix of [C1001](C1001-a-dropped-polka-halts-the-council.md). The only one that is left comes straight after `follow_guides`, as in a region.

**Not checked.** The schedule needs single votes to be lost, so it was not forced on real processes. The procedure for lost disks was run there again. The model has two rounds, since three took over five minutes. It has four seats and no votes for nothing, and says nothing of progress.

**Tests.** `too_many_trusted_disks_do_not_complete_a_round_before_a_survivors_lock` and `too_many_trusted_seats_do_not_complete_a_round_before_a_survivors_lock` were seen to fail without the fix.
`a_trusted_seat_that_is_sent_a_polka_does_not_precommit_before_its_guides` and `a_trusted_seat_that_a_polka_takes_to_its_own_round_precommits_nothing_in_the_last` send such messages. Both were seen to fail with that call put back, by the early precommit. The panic was not reproduced.
In the model, `trusted_seats_must_follow_their_guides_in_both_votes_of_a_round`.
