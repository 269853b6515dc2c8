# S1. A start deleted the checkpoints that it could not read

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** Four servers were each started once with too few open files. Each called its checkpoints damaged and deleted
them, and after an ordinary restart every region was empty.

**Cause.** Reading a checkpoint gave the same answer for an error as for bytes that fail their hash.

**Fix.** The store reads every file through `store/files.rs`, where only "not found" means absent. Any other error stops the
server, names the file, and keeps all jobs from running, so nothing is removed. [S13](S13-read-errors-taken-for-absence.md) has
the other places with the same mistake. The simulator's disk now fails reads.

**Cost.** Availability: a bad sector in a checkpoint now stops the server until its disk is replaced. It used to fall back on an
older checkpoint.

**Tests.** `a_start_that_cannot_read_its_checkpoints_does_not_destroy_them`,
`a_start_stops_at_any_file_that_it_cannot_read_and_names_it`.

**Attacked.** A second reader followed each read of the store to its error, and found none that passes for absence or leads to a
removal.
