# R3401. A recorder signed for ticks that it wrote to a part which had been archived

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** In a pause, the parts that had not changed lately were moved to another volume. The recorder went on, signed for every tick and ended with 0. Ticks 146 to 677 were then nowhere.

**Cause.** Nothing said which part is open, and the recorder never looked whether its file still had a name.

**Fix.** Each sync, and the end of a part, checks that the part's path is still its file. If not, the recorder copies it back from the open descriptor before it signs. An idle part is checked too, since the archive's copy may be from before the last sync. The manual says which parts are open.
Stopping would lose what was signed for between the copy and the deletion. Another name for open parts would break readers of a growing recording when a part is renamed.

**Cost.** Two `stat` calls for each open part at each sync. An operator who moves an open part against the manual can still lose its last ticks, if the recorder ends that part or is killed during the move.

**Tests.** `a_part_that_is_archived_while_it_is_open_is_whole_in_the_folder_after_the_next_sync`.
