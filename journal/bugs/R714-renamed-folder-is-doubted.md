# R714. A `mv` of the data folder made a server doubtful

**State:** open

**Found by.** A tester of the core.

**How it showed.** A server was stopped cleanly, and started on its renamed folder. With one mate down, the group halted.

**Cause.** The counter in memory was named by the folder's path.

**Built, and withdrawn.** It has a second name, from the folder's device, inode and time of birth. Both are links to one file, and the greater reading counts.

**Rejected.** The second name alone: a restored backup would miss the counter that exposes it.

**Cost.** One more write of 13 bytes to memory at each flush.

**Tests.** `the_counter_in_memory_follows_a_renamed_folder_and_exposes_what_takes_its_place`.
It is expected to fail.

**Attacked.** The fix is in `7f1fc6e1`. A tester copied a world, renamed the original, ran the copy, and then started three of the originals. The second name vouched for them, and an acknowledged entity was lost. Without the fix the group halts.

**A second attempt.** The counter follows a rename only if no other folder on the machine has counted further. That stops this attack, but the model finds the same one with the copy on another machine.

**Why the doubt is kept.** A folder that was renamed, and one that was set aside after its copy went elsewhere, leave the same bytes on their machine. The second is old, and must not vote in full.
Only the operator can tell them apart, with `baton trust-disk --moved`. Both attempts are flaws in `lab/spec/src/counter.rs`.
This is a choice, and no proof: a tester noted that a folder which keeps its path is vouched for in the same case, as one of the f faults. Following a rename would shorten a halt by widening that limit.

**A third look,** with nothing built. `limits.md` lists every old disk that nothing can expose, and a renamed original is not among them. So either attempt would lengthen that list.
A file whose time of access shows that nobody has copied the folder was also weighed. A snapshot of the volume reads no file, and many volumes record no such time.
After a clean stop there is no doubt if `--counter` is on another volume, since that file is not named by the data's path.

**With a second store,** which the service now has, a renamed folder halts nothing even after a kill: `with_a_second_store_a_renamed_folder_halts_nothing_and_the_status_names_who_has_none`. The bug is open only without one.
