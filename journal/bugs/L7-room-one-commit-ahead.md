# L7. A leader dropped a forwarded list, and was deposed as a censor

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** An agency filled a mate's room at the leader, which one list of 200 KB does. The mate forwarded the next, the leader dropped it and echoed,
and the mate blamed it. Seeds 40097433 and 40136473 showed this.

**Cause.** With two heights in flight, the mate can commit the block with its last list before the leader does. It then takes its room for free.

**Fix.** A leader that has proposed ahead counts what the parent block holds as gone (`CommandPool::note_built_on`).

**Cost.** A mate's room can hold twice as much, for one height.

**Tests.** `a_leader_has_room_for_what_a_mate_forwards_that_is_one_commit_ahead_of_it`.
