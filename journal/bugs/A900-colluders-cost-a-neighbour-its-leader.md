# A900. More than f colluders can cost a sound neighbour its leaders

**State:** open

**Found by.** A reader of the documents. `promises.md` says that colluders cannot set a neighbour's servers against each other, and `limits.md` that they can cost it its leaders. The better promise stands, so the limit is a bug.

**How it showed.** In a script, colluders fork their stream at every batch, and the lead of the sound region moves. It ticks on.

**Cause.** It is the cost of [A3](A3-rival-streams.md)'s fix. A replica that holds a rival of the proposed batch must first fetch the leader's, and the round can fail meanwhile.

**Fix.** None has been tried.

**Test.** `colluders_next_door_do_not_cost_a_sound_region_its_leader`, which is expected to fail.
