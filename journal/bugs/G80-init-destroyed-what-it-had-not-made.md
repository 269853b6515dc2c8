# G80. `baton init` destroyed files that it had not made

**State:** fixed

**Found by.** A second reader, attacking the fix of [G76](G76-interrupted-init.md).

**How it showed.** A folder held only a user's own `.unfinished-drafts`, and `baton init` deleted it. A `world.toml` that was put in the folder while `init` was at work was replaced.
And of two runs that began together, one reported success in 3 of 60 tries although the other had replaced some of its files, so that `baton check` failed.

**Cause.** [G76](G76-interrupted-init.md)'s sweep went by how a name begins. Its lock was on the hidden folder, which each run made for itself after it had seen the target empty. The last renames overwrote whatever was there.

**Fix.** `Staging` locks the target itself before it looks, and until it is done. The hidden folder has one name, `.unfinished-baton-init`, and only a real folder of that name is swept. Nothing is moved out of it if one of its names has been taken meanwhile.

**Cost.** None. Where a folder cannot be locked, nothing is swept.

**Tests.** `init_deletes_no_folder_that_merely_looks_unfinished`, `init_replaces_no_file_that_came_while_it_was_at_work`.

**Attacked.** `baton init .` works, a folder that holds keys is refused and keeps them, and `init` works when the target's lock is refused. A kill or another program's file during the last renames did harm: [G85](G85-the-last-renames-of-init.md).
