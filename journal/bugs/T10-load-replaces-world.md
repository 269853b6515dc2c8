# T10. `baton load` replaced a running world's file

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** With its disks in `/var/lib/baton`, an operator loaded some more entities. The world file, genesis and the agency's signed load were overwritten by those of another world.

**Cause.** Loading looked for disks only in `data/`, and kept nothing of what it replaced.

**Fix.** It also refuses if `baton init-disks` has left a mark for any server, or if the world has been amended. An agency with no servers has no such sign,
so loading always keeps the world file, the loads and the lists of ids that it replaces, in `earlier/`. The mark is now synced.

**Cost.** To load again before the start, the operator deletes the marks that the error names.

**Tests.** `loading_does_not_replace_a_world_whose_disks_are_elsewhere`, `the_world_that_a_load_replaces_is_kept_and_can_be_made_whole_again`.

**Attacked.** Read for loading into a branch, an amended world and a folder that a power cut left halfway. Nothing was found.
