# K35. Old recordings stay readable, and two sets of dependencies are unchecked

**State:** open

**Found by.** A reader of the journal.

**Cause.** A file that `89dbdb8d` made has mode 644, and cannot be told from one that is shared on purpose. Nor does Baton know where such files are. `chmod -R go-rwx` closes them.

**Weighed.** `npm audit` was run, and its service of advisories could not be reached. Python's packages were not checked.

**Tests.** None.
