# S3400. A power cut after data folders were moved lost the whole world

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** Four data folders were moved by the manual's steps, and their servers acknowledged 20 spawns. The power then failed. Each came back with its identity, checkpoints and older log at 0 bytes.

**Cause.** `mv`, `cp` and `rsync` sync nothing, and a server synced only the directory and what it wrote itself. So it voted on top of files that were only in the page cache.

**Fix.** Opening a data folder syncs every file in it, the folder, and the folders that lead to it on its volume. That covers a start, `trust-disk`, `init-disks` and `upgrade`.
A recorder that goes on in a folder and a player of an event list had the same mistake, and do the same. The second store, the order log and a TAK bridge's memory write their own files, and now sync the names that lead to them.
One `syncfs` would be shorter, but waits for every other program's writes to the volume.

**Cost.** A start makes one sync for each file, on several threads. No program can protect a move before it has run, so the manual now says to `sync` the copy before deleting the original.

**Tests.** `opening_a_folder_syncs_the_files_that_were_copied_into_it` and `a_recorder_syncs_the_files_of_a_folder_that_it_goes_on_in`. No test shows the syncs of the folders above.
