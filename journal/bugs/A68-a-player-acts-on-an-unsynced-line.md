# A68. A restarted player sent a row on a line that had never been synced

**State:** fixed

**Found by.** A second reader, attacking the fix of [A63](A63-a-halted-region-holds-up-a-recall.md).

**How it showed.** By attacking [A63](A63-a-halted-region-holds-up-a-recall.md). A player is killed between writing a row's line and syncing it, or the sync fails. The next run read the line from the kernel's cache and sent the command.
A power cut before its next write would then take the line away. The row would be sent as new, and apply twice or be journalled as rejected though it had applied.

**Cause.** `Journal::open` synced the journal's folders, and not the file (`baton/src/injects/journal.rs`).

**Fix.** It syncs the file before anything is read from it, and the player stops if that fails.

**Cost.** One sync at each start.

**Tests.** `a_player_sends_nothing_on_a_line_of_an_earlier_run_until_that_is_synced`, which has strace fail every sync.

**Attacked.** By reading only. The sync comes after the lock and the cut of a torn line, and before any line is acted on. But after a sync that has failed, a second one proves nothing: [A69](A69-a-failed-sync-plays-a-row-twice.md). Since then the player writes the journal anew, and syncs that.
