# G204. Two tags of packed commands changed their meaning, and logs of format 8 did not replay

**State:** fixed

**Found by.** The tests of the stored worlds, minutes after [the change](../one-copy.md). It was never released.

**How it showed.** In six of the stored worlds, snapshots timed out.

**Cause.** The short forms of `steer` and `set` were given to pinned copies, in the belief that commands are packed only on links. Logs hold them too.

**Fix.** The old tags have their old meaning, and pinned copies have two new ones.

**Cost.** None.

**Tests.** `test_a_stored_world_opens_whole_and_plays_on`.
