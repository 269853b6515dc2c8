# G703. A watch by label kept an entity that had lost that label

**State:** fixed

**Found by.** Two testers, one of the gateway and one of the whole system.

**How it showed.** A watch had `tag=available`, and one region was halted. An engine in a sound region was tagged `busy`, and reached a border before the next update. It stayed in the table as `available` and `free`, at its old place.

**Cause.** Frozen copies were sifted by their labels before the newest was chosen. So "fails the filter" looked like "no view has it", and such an entity is kept while any region is stale.
A second way: a watch that had not seen an entity come out of a stale region showed its old frozen copy. It looked for a newer copy only in regions that its area cuts.

**Fix.** The newest copy is chosen whatever its label, and the filter is applied to that. A watch by label looks for a newer copy in all its regions.

**Cost.** A read by label now goes through all frozen entities of its kinds, as one with no label does. That was not measured.

**Tests.** `one_that_is_relabelled_as_it_leaves_is_gone_from_a_watch_of_its_old_label` and `one_that_is_relabelled_in_a_stale_region_is_gone_once_it_has_come_out`.
