# G401. A client that followed an entity took the forgery in its destination for it

**State:** fixed

**Found by.** A second reader of the argument in [A21](A21-an-id-that-two-entities-have.md).

**How it showed.** A client had read a truck's release to a region that held a forgery of it, and was slow to refuse. The next command retired the forgery.

**Cause.** It asked both regions where the id was, and took "live in the destination" for the arrival.

**Fix.** While it reads the destination's blocks, only they can show the arrival.

**Cost.** Such a command leaves when the block comes, where a search might have been quicker.

**What the fix broke.** In seed 2000000000026 a queue waited for ever. Another queue for the same entity had moved their shared place, so the notice of the arrival was dropped. Each queue that waits is now told by its own place.

**Tests.** `an_entity_that_is_followed_is_not_taken_for_the_forgery_that_keeps_it_out`.
