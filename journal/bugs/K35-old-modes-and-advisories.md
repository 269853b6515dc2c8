# K35. Old recordings stay readable, and two sets of dependencies are unchecked

**State:** fixed

**Found by.** A reader of the journal.

**Cause.** A file that `89dbdb8d` made has mode 644, and cannot be told from one that is shared on purpose. Nor does Baton know where such files are. `chmod -R go-rwx` closes them.

**Weighed.** `npm audit` was run, and its service of advisories could not be reached. Python's packages were not checked.

**Tests.** None.

**Recordings, in format 11.** Every reader refuses one that other users can read, unless it is given `--shared`. A recorder that goes on with one, and `baton upgrade`, make its parts private.
So does the first reader of a recording of format 8, which had no private default. The test is `a_recording_that_others_can_read_is_refused_until_it_is_shared_continued_or_upgraded`.

**Dependencies.** The job `dependencies` in `.github/workflows/ci.yml` runs `npm audit` on the map's, and `pip-audit` on those of the Python package and its extras. The tools that only build or test are not checked. No run of that job has been seen.
