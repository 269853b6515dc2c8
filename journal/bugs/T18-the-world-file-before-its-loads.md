# T18. `baton init --load` could leave a world file without its loads

**State:** fixed

**Found by.** A second reader, attacking the fix of [G85](G85-the-last-renames-of-init.md).

**How it showed.** By attacking [G85](G85-the-last-renames-of-init.md) with `strace`. `world.toml` was moved into place before an agency's load. A kill between the two would leave a world that looks whole and fails `baton check`.

**Cause.** The folders went first, but the files still went in the order of the listing. Only with `--load` is there more than one.

**Fix.** The world file goes after the other files too.

**Cost.** None.

**Tests.** `no_world_file_appears_before_all_of_its_loads`.

**Attacked.** Read with the rest of the move into place. Nothing was found.
