# R51. A liar that asked for lists early kept them out of blocks

**State:** fixed

**Found by.** A second reader, attacking the fix of [R9](R9-replica-stays-behind.md).

**How it showed.** An honest agency sent three regions a list in every tick, to every server. One liar asked its mates for the two oldest that were unanswered, and voted as usual.
With lists of 10 KB, a fifth were unanswered after 10 s, and the median one had waited 13 ticks. With 20 KB, two fifths.

**Cause.** A leader names nothing of an agency's while mates wait for over 16 KB of it ([L20](L20-many-short-lists.md)). Any waiting list that was asked for counted, even one that was in no block.
So the request kept the list from being named, and could be repeated for as long as it waited. Only what mates forwarded got in.
Every server that was asked also charged the agency for [R9](R9-replica-stays-behind.md)'s limit, for regions that it did not lead.

**Fix.** A request counts only for lists that this replica has put in a block (`CommandPool::note_asker`). The others are still sent.

**Cost.** None. A liar that also withholds its votes still slows an agency to 0.5 MB a second for each leader, which is R9's cost.

**Tests.** `a_liar_that_asks_for_lists_before_they_are_named_holds_no_agency_back`, `a_liar_that_asks_for_every_list_leaves_an_agency_half_a_megabyte_a_second`.

**Attacked.** By reading, nothing was found. A list stays named after its block has failed, so requests for it count until a block holds it or it expires, but that needs a failed round first. In runs, a liar that voted and asked for the newest two lists or for all, of up to 60 KB, left 98 in a hundred answered with no wait. So did a silent one that asked for two or three of up to 20 KB.
