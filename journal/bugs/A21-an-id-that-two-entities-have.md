# A21. Nobody could say which of two live entities an id means

**State:** limit

**Since format 9.** With [one copy outstanding](../one-copy.md), a client follows an entity that it has seen by certified releases, and asks its last region before any other. What is left is [a limit](../../docs/limits.md#what-more-than-f-colluders-can-do): a bare id, a last region that is silent, and the live picture. The rest of this file is of format 8, up to the verdict at its end.

**Found by.** Not recorded.

**How it showed.** An agency that retired a forgery could take the real entity instead, in another region or just after it was restored. And an event list's player that was killed sent a retirement again, to another region, and retired both.

**Cause.** A command named an id and nothing else. No rule can pick the real one, since more than f colluders can copy any entity exactly. Only the agency can know which it means.

**Fix.** A retirement can name the region, tick and hops at which its sender saw the entity (`RetireSeen`), in the command line, event lists, the gateway and Python. Each region knows since when each entity has been live in it,
and takes only one that has been since that tick. Region and hops alone were tried first, and failed: colluders can choose the hops that the real one will arrive with. The hops stay, to catch a user who names a row that is set aside.
The command goes to that region alone, which remembers its answer like a spawn's.

A plain retirement that may have been sent before is *recalled* (`client/src/commands/recalls.rs`): each region voids all its copies for good, unless the id has been retired there since. When all have agreed, the player issues a new command.
`Session::send_again` does this for every caller. Every region that may have a copy must be heard, since a silent one that has retired a forgery looks like one that has never seen the id.

An earlier fix had the player wait 200 ticks for old copies to expire. That also followed every outage, and the witness of `b7cb232` (seed 200, `--only slow_outage`) reported promise 53 broken by the delay.
It also missed a copy that was aimed far ahead before the clock was set back, as would going on under the old number after a recall. Pinning every retirement to a sighting would never catch an entity that keeps crossing.

A search notes the other regions that had the id live just as lately, and `Client::find` fails as ambiguous if one snapshot lists it in two. A watch lists the second beside its table: [A61](A61-a-watch-loses-the-real-entity.md). See also [A60](A60-a-forgerys-retirement-hides-the-real-entity.md).

**What is left.** A command that gives only the id reaches one of the two, or the tombstone of one, and a search misses a holder whose region is silent or more than ten ticks behind.
A silent region that has a forgery looks like one that has none. So the only fix is to ask every region before each answer, and then any halted region would stop all commands and searches, which the promises forbid.
Also, a forgery that is retired or released hides the real entity from a gateway's live picture that includes the colluders' region, while the real one is crossing to a region that is stale or not mirrored.
[G130](G130-a-retired-entity-comes-back.md) says why that cannot be told from an honest retirement.

**Cost.** A new action, a new rejection and a new answer (`Recalled`). Four bytes for each entity, in memory and in checkpoints. A recall takes a round trip and one record in each region that is asked, and waits while one of those is halted. The player asks only those that it had sent to.

**Tests.** `a_retirement_that_is_meant_for_a_forgery_does_not_take_the_entity_that_is_restored`, `a_retirement_that_is_meant_for_a_forgery_does_not_take_an_entity_with_the_same_hops`,
`a_retirement_of_the_forgery_leaves_the_real_entity_wherever_the_client_last_saw_that`, `a_retirement_of_the_forgery_may_be_sent_again_after_a_restart`, `a_retirement_can_say_which_of_two_entities_it_means`,
`a_player_that_was_killed_retires_no_second_entity_with_the_same_id`, `a_retirement_that_never_left_an_earlier_run_applies_after_a_later_row`, `a_retirement_that_an_earlier_run_had_sent_retires_no_second_entity`,
`a_retirement_is_recalled_in_one_round_trip_and_no_old_copy_applies_afterwards`, `a_recall_waits_for_every_region_and_asks_again_where_it_was_lost`, `a_recalled_retirement_never_applies_in_that_region`, `a_recall_pays_a_record_unless_its_note_lasts_as_long_already`,
`a_halted_region_holds_up_neither_a_fresh_retirement_nor_the_news_that_it_has_applied`, `a_retirement_that_names_its_entity_takes_only_the_one_that_was_seen`,
`a_search_does_not_pass_off_one_of_two_entities_as_the_only_one`, `a_search_for_an_id_that_two_entities_have_names_both_regions`. Expected to fail: `a_command_that_goes_to_where_a_forgery_was_retired_still_reaches_the_real_entity`
and `a_forgerys_retirement_hides_no_open_release_from_a_reader_of_the_colluders_region`.

**Attacked.** A `RetireSeen` broke the order of one client's commands for an entity: [A40](A40-a-named-retirement-out-of-order.md). By reading, `live_since` survives a checkpoint, an undone tick and a change to the entity,
and a branch starts it at its first tick. The audit now checks the tick and hops of a `RetireSeen` too. The witness sends them and checks both answers. The simulator does not, since that would change every existing seed's run.
The recall broke honest use twice: [A62](A62-a-numbered-retirement-never-applies.md) and [A63](A63-a-halted-region-holds-up-a-recall.md). By reading, `Recalled` is never false: a region's note outlasts every list that could hold a valid copy,
its tombstone outlasts the command, checkpoints keep both, and a recall costs only its own agency's records. In 200 searches for an entity that circled a corner, with far and lying servers, no snapshot listed it twice, so none could be ambiguous.
`a_search_does_not_pass_off_one_of_two_entities_as_the_only_one` once forbade any sighting, and now requires that both regions are named, which is as strict. It and the test of `baton where` fail without their fix.

## A second reader's verdict, in format 9

| claim | verdict |
| --- | --- |
| A bare id cannot be tied to one entity | **Stands.** Colluders who held it can release it twice, and the two histories are alike. A client could refuse where its search happens to see both, but never where one region is silent. That refusal is not built |
| So it is if the entity's last region is silent | **Stands, for another reason.** The colluders need never have held it. But if that region and the next are silent, the third has the same blocks whether the entity came through them or was made up, and a command must not wait for regions that it has left. Where only the first is silent, the second could show its certified release. Servers do not keep those |
| A picture cannot tell a forgery's exit from the real one's | **Stands.** Only the unheard destination knows, and to show the release meanwhile brings [G130](G130-a-retired-entity-comes-back.md) back in honest worlds |
| A client that has followed the entity is safe | **Refuted.** A search took the forgery in the destination for it: [G401](G401-the-forgery-that-keeps-an-entity-out.md), which is fixed |

Reading shows two more ways past the last claim, which are not fixed and have no test. Both need the forgery in a region for which the real entity is bound.
A block's summary does not say from where an entity has arrived, so a forgery that comes in just then is taken for it. And a copy of [a chase](../chase.md) takes whichever entity it finds there.
If that region then cannot be read, the client may also conclude that the copy has ended, and send another. Only waiting for a halted region would close that.

## In format 10

A sighting says since when its entity has been live. So a search can show that two regions had the id at one tick. A command that has yet to choose between them is then refused, and both are named:
`a_command_by_a_bare_id_is_refused_if_its_search_sees_two_entities`. A client no longer sends a second copy while a region cannot be read ([K1](K1-one-command-for-two-entities.md)). The rest stands.

The two ways past the last claim were read again, and neither can be closed by a client alone. A region gives a copy that is `Awaiting` to any entity that is live with that id, so to bind it to one border takes a new kind of copy.
A summary's notice of an arrival names no border. Whole blocks do, but then every client with a command under way would read all of a region's events. Both fixes change the protocol.

**In format 11.** By reading, every answer names its region: a command's certificate, the gateway's `Answer`, and each entity of a snapshot, a watch or a search. A search, and a command by a bare id, are refused where they see both.
The expected failure is now `a_forgerys_retirement_looks_like_that_of_an_entity_which_came_through_an_unheard_region`.
