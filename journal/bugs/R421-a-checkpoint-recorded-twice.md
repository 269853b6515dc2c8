# R421. A sound recording could not be exported after a checkpoint that it held twice

**State:** fixed

**Found by.** The outsider's siege, as a breach of R3.

**How it showed.** The audit passed, but an export of tick 995 said "a block of region 5 is altered or left out".

**Cause.** The region was slow, so the recorder asked twice and was served the same checkpoint. A timeline that began there
took the second copy for a block that does not follow its parent. No release had this.

**Fix.** Only a block can break a chain. Any state after a region's first is passed over.

**Cost.** None. The recorder still stores both copies.

**Tests.** `a_timeline_goes_on_from_a_checkpoint_that_was_recorded_twice`.
