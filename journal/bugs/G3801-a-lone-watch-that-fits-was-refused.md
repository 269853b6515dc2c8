# G3801. A lone watch that fits was refused

**State:** fixed

**Found by.** A tester of the fixes, on real processes under 1 GiB of address space.

**How it showed.** The only watch of a gateway, of 1.2 million people, was refused 331 MiB. Before [the one budget](../one-budget.md) it was served, with a peak of 489 MiB.

**Cause.** A watch was charged for a copy of every entity in an update, though the mirror shares those that do not change.

**Fix.** The share that outweighs all others together is not charged for copies. The mirror has room for one reader's, as it has for one slow snapshot's.

**Test.** `only_a_share_that_outweighs_all_others_is_not_charged_for_copies`.
