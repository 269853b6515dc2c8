# M702. A slow newcomer halts the council, and then the world

**State:** fixed

**Found by.** A tester of amendments and the clock.

**How it showed.** One server was dead, another was replaced, and its newcomer started after 40 s of its five minutes. The council had no quorum from then on, and every region stopped when its lease ended.

**Cause.** The council waited only 30 s for a newcomer, and then counted every sitting seat as ready, even a dead one. The new council had two votes, and so could never make the entry that lets the newcomer vote.
A region did the same after five minutes.

**Fix.** The council waits for newcomers as long as the regions do, or 30 s once a signed bill waits. It hands over only if a quorum of the new council has been heard in the last two seconds, and is not asking to rejoin (`Docket::may_hand_over`).
A replica votes to seat an overdue newcomer only if it hears a quorum of the new roster (`Amendments::is_due`). Both only put off a step that was always safe, and no quorum changes.

| option | why not |
| --- | --- |
| Wait five minutes for a dead sitting seat too | Every amendment ends with a handover, so one dead seat would hold up each of them. |
| Wait five minutes even if a signed bill waits | This was the first fix, since it leaves no [halt](M717-a-bill-ends-the-councils-wait.md). A tester of the fix showed that a leaked key then outlived its `rekey` by five minutes, in every region. |

That tester also found two older wrong answers, which the longer wait had made last. Seats that vote called themselves `catching_up` while a newcomer was awaited, and `baton status` counted the next council, and so said `NO COUNCIL`.
Both now go by the council that sits, and `amend status` by the entry that each seat holds.

**Cost.** If a newcomer stays away and another seat is dead as well, the next amendment waits until one of the two comes. The world runs meanwhile, where it used to halt.

**Tests.** In `crates/server/tests/node/council.rs`: `the_council_bears_a_fault_for_all_the_time_that_a_newcomer_has`, `no_seat_passes_to_an_overdue_newcomer_if_that_would_leave_no_quorum` and
`a_seat_that_has_yet_to_rejoin_is_not_counted_on_for_the_next_council`. The model has `an_overdue_newcomer_is_seated_only_if_the_rest_are_heard`.
For a bill that waits: `a_newcomer_that_never_comes_does_not_keep_the_council_in_its_old_seats` and `no_bill_makes_the_council_hand_over_to_one_that_has_no_quorum`.
