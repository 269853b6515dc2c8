# K15. A recorder's audit cannot tell a replay from a reused id

**State:** open

**Found by.** A reader of the journal.

**How it showed.** An id that takes effect in two ticks is listed under `reused ids`, and the audit passes. A command that was lost or made up is not seen.

**Cause.** Blocks name a command by its id alone, and a recorder sees nothing that clients send. A replay by more than f colluders and an agency's reuse of an id leave the same blocks.

**To try.** Failing every repeat would let one agency have honest servers accused. Telling them apart needs each signed command in the recording, and servers keep a command's body but not its seal. A second reader agrees that serving both would mend it. That is not built.

**Tests.** `a_watcher_tells_a_command_that_was_replayed_later_from_a_reused_id`, which is expected to fail.
