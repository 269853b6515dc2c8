# K15. A recorder's audit cannot tell a replay from a reused id

**State:** limit

**Found by.** A reader of the journal.

**How it showed.** An id that takes effect in two ticks is listed under `reused ids`, and the audit passes. A command that was lost or made up is not seen.

**Cause.** Blocks name a command by its id alone, and a recorder sees nothing that clients send. A replay by more than f colluders and an agency's reuse of an id leave the same blocks.

**To try.** Failing every repeat would let one agency have honest servers accused. Telling them apart needs each signed command in the recording, and servers keep a command's body but not its seal. A second reader agrees that serving both would mend it. That is not built.

**Tests.** `a_watcher_tells_a_command_that_was_replayed_later_from_a_reused_id`, which is expected to fail.

**Tried again, by reading.** No way was found that keeps the formats.

| way | why it fails |
| --- | --- |
| Compare the distance between the two ticks with how long a region remembers an id | It remembers it until the command's `valid_until`, which no event gives, and which may be the very tick that applied it |
| Read that from the dedup counters in checkpoints | The colluders write those too, and most repeats have no checkpoint between them |
| Serve the commands, to which `Header::inputs` commits | No request gives them to a client. Nor would it be enough: colluders can make up a second command under the id, and only its seal tells |
| Serve the seals too | No block commits to them, and no server stores them, so a missing seal accuses nobody |

So a fix needs headers that commit to the seals, which is a new format of blocks, logs and recordings. A lost command would still be known only to the client that holds its receipt.

**In format 11.** Every verdict on a recorder's recording says that commands' origin was not checked. A replay takes more than f colluders.
Tests: `a_watcher_lists_a_repeated_id_and_says_that_it_has_not_seen_what_was_sent`, and `a_recording_is_read_against_the_readers_own_world_and_the_audit_says_what_it_checked`.
