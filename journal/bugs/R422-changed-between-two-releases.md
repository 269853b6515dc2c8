# R422. A watch missed a change between a refusal and the next release

**State:** fixed

**Found by.** The outsider, as a breach of G3.

**How it showed.** A watch showed a crossing vehicle with its old attributes, and called no region stale.

**Cause.** In one tick the vehicle was refused, commanded and released again. A page files each change under the class of the live entity
before or after it. This one was live at neither time, so no watch was given the change. No release had pages.

**Fix.** A change is also filed under the class of the entity that returns from a refusal.

**Cost.** A look-up for each change, in a map that is nearly always empty.

**Tests.** `a_watcher_is_told_of_a_change_between_a_refusal_and_a_new_release_in_the_same_tick`.
