# T12. A failed `baton init` deleted files that it had not made

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** `baton init missing/.. --load agency-0=none.geojson` deleted 63 of 200 unrelated files in the present folder.

**Cause.** A folder that could not be read was taken for an empty one, and a failure emptied the folder.

**Fix.** Only "not found" means a new folder, and a path that leads back out of a missing folder is refused.
`baton init` makes its files in a folder of its own and then moves them up, so a failure deletes only that folder.

**Cost.** None.

**Tests.** `a_failed_init_deletes_nothing_that_it_did_not_make`.

**Attacked.** Read again. A killed `baton init` leaves its unfinished folder, which the next refused: see [G76](G76-interrupted-init.md).
