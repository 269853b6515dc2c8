# M94. A pledge that an amendment had freed still counted

**State:** fixed

**Found by.** A second reader, attacking the fix of [M93](M93-a-pledge-for-step-0.md).

**How it showed.** By attacking [M93](M93-a-pledge-for-step-0.md), in made-up time. A liar had kept a group's receipts for a pause. It drew one honest server's pledge just before a seat of that group changed hands,
and another's for the same step just after. Neither was heard by its mates until the region had passed that step. A minute later the liar added its own pledge, and a world at tick 1,682 was paused at tick 60.
It also works if a planned change is pledged for, and two signers of its receipts then lose their seats one after the other.

**Cause.** After an amendment `recount_pledges` brought a server's horizon back to where its mates could still follow, or gave the schedule up. That keeps the region from halting, but the signature stays good.
So the server votes past a step that it has pledged for, and a quorum for that step no longer holds f+1 honest servers at one horizon.

**Fix, for one seat.** Within the group a leaver's pledge stays a stair until seats change again, so mates can still follow and the horizon stays. A leaver is not one of the f+2 servers at which stairs may end, or a liar with its key could buy any step.
A horizon also stays if the stairs go through f+1 servers of the present roster, since the mate that follows is one more.

**Still open.** A server is freed, and its pledge still counts, if the group's seats change twice after the receipts were signed, or if f > 1 and one amendment takes two servers out of stairs that do not reach down to the first step.
It takes receipts that were kept from a split, and f+1 honest servers whose news of the clock is lost until the region has passed their step, while their votes get through. Any later change of the clock outranks the kept one.

**Tried and failed.** Pledges named their roster and counted with no other, and a server signed again after an amendment if it still might. Both attacks then failed, and the older tests of the clock passed.
But a server that had taken the schedule just before the amendment could convince nobody. It stayed paused alone, and with the liar silent its region stood at tick 616 when 1,216 was due. A client may have been told of that pause, too.
That is worse, and one seat is enough for it. Any rule that voids a freed pledge has this flaw, since mates cannot tell a lone holder who was not heard from a liar who has waited.
Nor can the server keep its horizon: all that it has could be made by liars with retired keys, so mates must not follow, and the region would halt.

**Also tried: seats wait for open pledges.** A server with an open pledge did not vote to adopt a second change of its group's seats, and was freed only when the old roster was closed. The storms of the clock and of seats passed,
and the expected failure's pause was taken at its horizon. But a liar that drew the two pledges after their signers had voted to adopt, and before they saw the commit, still paused a world at tick 1,088 as of tick 320.
That takes no more than it did, since the liar sees those votes. So servers that might have voted to adopt were made to refuse such receipts. That stopped the attack, but they could then not follow a lone pledge either,
while its signer would not vote with them. With the liar silent, the region stood at tick 260 and the amendment was never adopted. Neither form was kept.
Nor can `baton amend` settle open changes with one that changes nothing: it could outrank a pause that a client has been told of, and that its signers have not seen.
No proof is known that it cannot be fixed. It would seem to take a third round, in which each new roster renews old receipts and stairs before anyone is bound, pledges that name their roster, and a like wait by a lone holder. That has not been built.

**Cost.** A leaver's key, if liars have it, lets them use kept receipts for one step (120 ticks) longer, until the group's seats change again. No format changes.

**Tests.** `a_pledge_whose_horizon_an_amendment_has_brought_back_makes_no_quorum` and `stairs_through_a_leaver_are_followed_however_high_they_are` fail without the fix.
As an expected failure the first demanded that the pause is never taken. Now the two pledges hold the region until mates hear of them, so it also accepts the pause if the region has not passed their step.
`a_leavers_key_is_no_way_to_bring_out_a_pause_whose_receipts_were_kept` and `a_step_that_was_bought_two_amendments_ago_does_not_halt_the_region` guard the fix's edges.
`a_lone_holder_is_not_left_apart_by_an_amendment_that_frees_those_who_pledged` and `a_lone_pledge_does_not_keep_seats_from_changing_a_second_time` are what the failed attempts broke.
Expected to fail: `a_pledge_that_was_given_up_after_two_amendments_makes_no_quorum`.

**Attacked.** A second reader found no new halt. `whatever_two_leavers_have_pledged_a_mate_can_add_a_stair_and_then_all_can_follow` tries 2,000 stairs with ties at f = 2, without running servers;
`stairs_that_lose_a_leaver_to_a_second_amendment_do_not_halt_the_region` and `a_leavers_pledge_neither_stands_in_for_receipts_nor_completes_a_quorum` run them at f = 1. An open handover was otherwise attacked only by reading.
The changed test is as strict about the promise: the old one forbade a pause that two honest pledges hold the region for, and the new one still forbids any that comes after the region has passed their step.

**Closed** by [the council](../council.md), which replaced the design that is described above. Tests: `a_council_that_has_been_replaced_cannot_outbid_its_successor`, `a_seat_changes_hands_once_its_newcomer_can_vote_and_the_leaver_is_not_needed_after`.
