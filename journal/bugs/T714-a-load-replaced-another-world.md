# T714. A load replaced another world's file

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** `baton load --world fire/next.toml` wrote over `fire/world.toml`, which was a running world's, and kept no copy.

**Cause.** It checked and kept the world that was named, and replaced the folder's.

**Fix.** It works on the folder's world, and refuses a file that is not the same world apart from its entities.

**Tests.** `a_load_for_another_world_file_does_not_replace_the_folders_own`.
