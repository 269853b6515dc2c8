# A66. A `retire` row that was journalled as rejected could still apply

**State:** fixed

**Found by.** A second reader, attacking the fix of [A63](A63-a-halted-region-holds-up-a-recall.md).

**How it showed.** By attacking [A63](A63-a-halted-region-holds-up-a-recall.md), in made-up time. A killed player had left a copy of a retirement in the pool of the real entity's region, and somebody else retired a forgery with that id in another.
The recall ended as `Retired`, and the old copy then retired the real entity, against promise 54. It takes more than f colluders to make the forgery.

**Cause.** The first `Retired` ended the recall, though it says nothing of the copies in other regions (`client/src/commands/recalls.rs`).

**Fix.** A recall of `Session::send_by_permit` ends as `Retired` only once every permitted region has answered, and gives the latest such answer. So the player reads the blocks far enough, and no copy is left.
The usual reason for a `Retired` is that the row itself has applied. The player therefore looks in the blocks while the recall waits, and a halted region does not hide that news.
`Session::send_again` does not know where its copies went, so after a `Retired` it waits only for the regions that run: see [A67](A67-a-rejected-command-reaches-the-other-entity.md). The player writes no line that needs it for a `retire`.

**Cost.** None. Before it could journal a rejection, the player had to read every permitted region anyway.

**Tests.** `a_recall_does_not_end_as_retired_while_an_old_copy_may_still_apply`, `a_recall_ends_as_retired_once_its_other_regions_have_agreed`,
`a_halted_region_that_had_a_permit_does_not_hide_that_a_retirement_has_applied`.

**Attacked.** By reading only. The player breaks off only on a certified answer to this very command, and otherwise waits for the recall. If an old copy applies after the first `Retired` while a third permitted region is halted, the row's line waits for that region, and is then right.
