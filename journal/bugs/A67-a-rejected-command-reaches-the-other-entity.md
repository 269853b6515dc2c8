# A67. A command that one of two entities with an id has rejected can still apply to the other

**State:** fixed

**Since format 9.** A command has [one copy outstanding](../one-copy.md), so it reaches one entity, and its first final answer is true. The proof below was wrong: a region that the only entity has left has certified a release, which colluders next door cannot forge. The rest of this file is of format 8.

**Found by.** Somebody who was attacking the fix of [A63](A63-a-halted-region-holds-up-a-recall.md).

**How it showed.** By attacking [A63](A63-a-halted-region-holds-up-a-recall.md), in made-up time. A `Set` went to the real entity's region, whose leader sat on it, and then to where a forgery had been retired.
The client reported `Retired`, and the first copy applied afterwards. A forgery's other rejections did the same. So did a lying leader that proposed an answered list again once the real entity had come. It takes more than f colluders to make the forgery.

**Cause.** A client took an entity's answer for the only one, and a region played a list as often as a block held it. Dedup counters guard against neither, since each entity has its own.

**Fix.** A region notes each list that it has played, and plays none twice (`region/src/tick/commands.rs`). So a copy that has had any answer is harmless.
The client holds back every rejection until the other regions have answered their copies, or those have expired (`client/src/commands/unanswered.rs`). It does not wait for a region that it has not read to within 20 ticks of the present.
In the same way, `Session::send_again` ends a recall as `Retired` only once every running region has answered.

Waiting for every copy to expire was tried first. An honest command for a retired entity then took 101 ticks instead of 3. Recalling the copies would take a round trip and a record for each, which a note for each list does not.

**What is left.** A command that was sent to both entities can apply to both. And it can be rejected by one and apply to the other, if that one's region is halted or more than 20 ticks behind.
A halted region that has a second entity looks like one that the only entity has left. So the only fix is to wait for it, before a command goes elsewhere and before a rejection is reported.
Then one halted region would hold up the commands of entities in sound ones, against promises 16 and 29, with no colluder at all.

**Cost.** A rejection of a command that went to several regions waits for their answers: a tick or two as a rule, about 20 ticks if one has just halted, and at most 100. Nothing else waits, and no record is taken.
Checkpoints have one more entry in `answered` for each list of the last 100 ticks. Their layout is the same, but a block that repeats a list now has other events, so all servers must be of one version.

**Tests.** `a_command_that_is_answered_retired_does_not_apply_to_the_other_entity_afterwards`, `a_command_that_a_forgery_rejects_waits_for_the_real_entity_and_makes_progress_meanwhile`,
`a_list_that_has_been_answered_is_not_played_again_for_another_entity_with_that_id`, `a_recall_from_every_region_does_not_end_as_retired_while_a_running_one_has_yet_to_answer`,
`a_rejection_waits_for_a_copy_that_is_always_lost_only_until_that_expires`, `an_honest_rejection_waits_no_longer_than_the_other_region_takes_to_answer`, `an_honest_rejection_waits_only_a_second_for_a_region_that_has_halted`.
Expected to fail: `a_command_that_a_forgery_has_rejected_does_not_apply_in_a_region_that_was_halted`, `a_command_that_goes_to_two_entities_with_one_id_applies_to_one`.

**Attacked.** A held rejection met a halt, a pause, a set-back schedule, a stepped clock and deleted blocks, and each time got one true last word (`a_rejection_that_is_held_back_gets_one_last_word_whatever_happens_meanwhile`). If a pause begins while it is held, it may wait for the resume.
A note can meet only the numbers of its own client, and no client aims a list at a tick whose answers it would not read, so an identical list loses nothing.
What is left also covers a client that is itself behind or has had a gap: `a_command_that_a_forgery_rejects_has_not_applied_in_a_region_that_the_client_cannot_read` is expected to fail.
The notes had hidden an error of one tick from `a_retirement_that_did_not_find_its_entity_is_void_when_one_with_that_id_comes`, which now also plays another list of the same tick.
