# G700. A command that was sent once applied twice

**State:** fixed

**Found by.** A tester of the whole system, with a checker of what clients sent and were told.

**How it showed.** An entity kept crossing between two groups at speed 10, and a gateway's links to them stalled in turn. One command applied at tick 11144 in one region, and at 11391 in the other.
If the second copy came sooner it was `Replayed`, and the caller was told `expired` of a command that had applied.

**Cause.** `Queue::end_ambush` ended a copy that waited for its entity in A once B's blocks seemed to show that the entity had stayed away. A notice of an arrival does not say which release it answers.
So the client paired an old release with a later arrival. In between, the entity had been back in A, and the copy had applied unseen.

**Fix.** The rule is deleted. Only a copy's own region ends it.

**What would not do.** Demanding that B was read with no gap since the release. A refusal has no notice, so B can refuse the entity, and accept it later, with nothing to read in between. The test does just that.
It first passed with the bug in place, since a search gave the refusal away. Its searches are now answered late.

**A wrong guess.** That an abandoned copy which waits could undo a later command that has passed it. The later command's counter travels with the entity, and outlasts any wait: `an_abandoned_copy_that_waits_in_a_halted_region_undoes_no_later_command`.

**Cost.** A command whose copy waits in a region that halts now waits for that region, where it went on after about 70 ticks. A gateway calls it `unknown` at its timeout, and later commands then pass it.

**Tests.** `a_copy_that_a_refusal_has_woken_unseen_is_not_sent_again` fails without the fix.
`a_chase_does_not_wait_for_a_halted_region_that_its_entity_has_left` demanded the unsafe rule. `a_chase_waits_for_a_halted_region_only_if_a_copy_may_be_waiting_there` replaces it, with the same cases and the same limit wherever no copy waits.
The model in `lab/spec/src/waiting.rs` finds the bug in the old rule by a gap, and in the narrower rule by a refusal.
The simulator's seeds from 2×10^18 stall a client's links to two groups in turn. With the rule put back, one of the first 24 fails: a command that applied is called `Replayed`.
