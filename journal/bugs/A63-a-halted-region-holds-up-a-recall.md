# A63. Any halted region held up a `retire` row after a restart

**State:** fixed

**Found by.** A second reader, attacking the fix of [A21](A21-an-id-that-two-entities-have.md).

**How it showed.** A player was killed with a `retire` under way, while a region that had nothing to do with it was halted. The next run hung until that region was back, against promise 32.

**Cause.** The player did not know where the copies had gone, so it had to [recall](A21-an-id-that-two-entities-have.md) the retirement from every region. That also took a link to every group, and a record in every region for each row.

**Fix.** The player syncs each region to its journal before the retirement may go there (`Session::send_by_permit`, `client/src/commands/queue/permits.rs`). After a crash it recalls the retirement from those regions alone, and looks only there for its answer.
A region gets no permit unless it has lately been seen to run, or the entity is crossing its border. A crash before the first permit leaves no line, and nothing has been sent.
A time limit on the recall would not do: the silent region may have retired a forgery.

**Cost.** One more sync and up to a tick for each region that a `retire` row goes to. The journal's `sent` lines have a new field, `regions`. A line without it, and `Session::send_again`, still wait for every region.

**Tests.** `a_halted_region_elsewhere_does_not_hold_up_a_retirement_after_the_player_was_killed`, `a_recall_waits_for_the_regions_that_were_permitted_and_for_no_other`,
`a_retirement_goes_only_where_it_is_permitted_and_still_catches_its_entity`, `a_retirement_asks_for_no_permit_to_a_halted_region_that_its_entity_has_left`.

**Attacked.** On real processes, 88 `retire` rows for entities that kept crossing or were aboard a vehicle each applied, and four for ids that did not exist were rejected for that reason. The player was killed at its third or fifth sync,
or had its second fail, 57 times in all, with a torn line after each. Undisturbed, 61 rows applied within five ticks of each other. By reading, a clock that is set back sends a row without a permit anew and recalls the others.
Two bugs were found: [A66](A66-a-rejected-retirement-applies.md) and [A68](A68-a-player-acts-on-an-unsynced-line.md).
