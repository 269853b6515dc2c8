# G807. A removal that was unknown undid a later spawn

**State:** fixed

**Found by.** A tester of the whole system, with a checker of what clients sent and were told.

**How it showed.** A removal ended as `unknown` in a cut. A later spawn of that key was `applied`, with the old id. A tick later the entity was gone.

**Cause.** A track stops waiting for a step when its entity seems to be elsewhere. The step is still sent, and bulletins keep no order.

**Fix.** No step leaves for a spawn while any bulletin of the client's would remove its entity.

**Cost.** Such a spawn waits for the region that has the removal.

**Tests.** `a_removal_that_is_unknown_does_not_undo_a_later_spawn`.
