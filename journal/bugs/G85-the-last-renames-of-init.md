# G85. The last renames of `baton init` could replace a file, or leave a world without keys

**State:** fixed

**Found by.** A second reader, attacking the fix of [G80](G80-init-destroyed-what-it-had-not-made.md).

**How it showed.** By attacking [G80](G80-init-destroyed-what-it-had-not-made.md) with `strace -e inject`. A `world.toml` that was written while the first rename was delayed was replaced, and `init` reported success.
A kill at the second rename left a `world.toml` without its keys and disks.

**Cause.** A rename replaces a file, and the renames went in whatever order the folder was listed.

**Fix.** The folders go first, and a rename cannot replace one that holds anything. The world file goes last, as in `baton branch`, and by the call that replaces nothing.

**Cost.** None. A run that ends between the renames leaves folders and no world file. The next run says that the folder is not empty, and deletes nothing.

**Tests.** `a_name_that_is_taken_at_the_last_instant_is_left_alone_and_no_world_file_appears`.

**Attacked.** `strace` showed that with `--load` the world file did not go last: [T18](T18-the-world-file-before-its-loads.md). The folders do go first, and no file is renamed by a call that can replace one.
