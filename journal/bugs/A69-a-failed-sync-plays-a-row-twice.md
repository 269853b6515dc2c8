# A69. After a failed sync of the journal, one row was played twice and another lost

**State:** fixed

**Found by.** A second reader, attacking the fix of [A68](A68-a-player-acts-on-an-unsynced-line.md).

**How it showed.** By attacking [A68](A68-a-player-acts-on-an-unsynced-line.md). strace failed the sync of a row's line, and the player stopped. The next run sent the row, and then a power cut took the line away.
The third run gave that command's number to another row, which was rejected as answered already, and played the first row again under a new number. That breaks promise 53.

**Cause.** When Linux fails to write a page, it keeps the page in its cache and marks it clean. So the next run read the line, and its own sync succeeded without writing it (`baton/src/injects/journal.rs`).

**Fix.** Each start copies the journal's whole lines to a new file, syncs that, and renames it over the old one, before it acts on any of them. A power cut leaves one file or the other.
Since the journal is replaced, the lock that keeps out a second player is now on a file of its own, `lock`.

**Cost.** The journal is written once more at each start, and needs room for a second copy meanwhile.

**Tests.** `a_row_whose_sync_had_failed_is_not_played_twice_after_a_power_cut`. The failure is real. The power cut is staged, by cutting the file whose sync failed back to before that line.

**Attacked.** Starts were killed or given a full disk at the sync, the rename and the folder's sync, and one found rubbish in `journal.next`. No line was lost (`a_start_that_is_cut_short_loses_nothing_of_the_journal`).
Reading the player also found [A71](A71-a-replaced-client-runs-on.md).
