# M94. A pledge that an amendment had freed still counted

**State:** open

**How it showed.** By attacking [M93](M93-a-pledge-for-step-0.md), in made-up time. A liar had kept a group's receipts for a pause. It drew one honest server's pledge just before a seat of that group changed hands,
and another's for the same step just after. Neither was heard by its mates until the region had passed that step. A minute later the liar added its own pledge, and a world at tick 1,682 was paused at tick 60.
It also works if a planned change is pledged for, and two signers of its receipts then lose their seats one after the other.

**Cause.** After an amendment `recount_pledges` brings a server's horizon back to where its mates can still follow, or gives the schedule up. That keeps the region from halting, but the signature stays good.
So the server votes past a step that it has pledged for, and a quorum for that step no longer holds f+1 honest servers at one horizon.

**What it takes.** Receipts that were kept from a split, a change of that group's seats while the pledge is open, and f+1 honest servers whose news of the clock is lost until the region has passed their step, while their votes get through.
Any later change of the clock outranks the kept one.

**Not fixed.** No fix has been built, since each of these changes the protocol.

- If the server kept its horizon, the region would halt for good: see `a_step_that_a_leavers_pledge_has_bought_does_not_halt_the_region` and `a_pledge_whose_receipts_convince_nobody_any_more_does_not_halt_the_region`.
- The former roster's pledges could count as stairs, as its receipts do. That should close the first way, but lends retired keys a use, and leaves the second.
- A pledge could name its roster, and count only with that one. Servers would pledge again after an amendment, if they still may. A lone holder's proof would then need another way to convince its mates.

**Cost.** None.

**Tests.** Expected to fail: `a_pledge_whose_horizon_an_amendment_has_brought_back_makes_no_quorum`, `a_pledge_that_was_given_up_after_two_amendments_makes_no_quorum`.
