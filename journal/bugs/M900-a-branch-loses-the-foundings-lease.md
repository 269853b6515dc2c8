# M900. A branch of an upgraded world lost its lease

**State:** fixed

**Found by.** Reading.

**How it showed.** A world of format 8 was upgraded with `--lease-s 77`, and played on. Its branch had a lease of 600 s.

**Cause.** The branch took its limits from the parent's world file, and the upgrade sets the lease in the founding.

**Fix.** A branch from after the upgrade takes the lease from the council's entries in the recording. One from before it has the default, so that recordings which end there give the same id.

**Cost.** None.

**Test.** `test_a_branch_keeps_the_lease_that_the_upgrade_set` failed without the fix.
