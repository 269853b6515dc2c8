# T11. A command that was cut short left a file half written

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A full disk during `baton load` truncated the agency's own signed load, and every later load failed on it.
World files, keys, lists of ids, exports and a schedule that was being signed could be left in the same way.

**Cause.** Files were written under their final names, some of them in place.

**Fix.** All of them go through `NewFile`, which gives a file its name only once it is whole and synced. `baton branch` writes its world file last.

**Cost.** Two syncs for each file, genesis included. A kill can leave a file whose name begins with `.unfinished-`.

**Tests.** `a_load_that_is_cut_short_leaves_the_signed_loads_whole`, `a_file_that_cannot_be_written_whole_is_not_left_under_its_name`.

**Attacked.** The places where the command line writes or deletes a file were listed and read. Only `baton enrol` left something in the way of another try ([T15](T15-enrol-again.md)).
