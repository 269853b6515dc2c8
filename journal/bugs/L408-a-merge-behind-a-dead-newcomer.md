# L408. An upgraded world's regions stood still while one of their crew waited for a newcomer

**State:** fixed

**Found by.** The simulator, in three of 800 seeds that merge.

**Cause.** A newcomer had died after it was ready in only some of a patch's solo regions. Those went on to join their crew, whose first block needs the others too.

**Fix.** A region joins only once each sibling's present roster has committed a block.

**Tests.** `regions_play_on_while_one_that_is_to_join_them_waits_for_a_dead_newcomer`.
