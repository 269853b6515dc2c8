# R718. `baton upgrade` hid an old disk from its counter

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** Three volumes were put back to before an upgrade, and upgraded again. They voted in full, and an acknowledged entity was lost.

**Cause.** The upgrade numbers its flush by the clock, so the log ended above the counter, which looked like a crash before counting.

**Fix.** A counter whose number the log has left out shows that the disk is old.

**Tests.** `an_upgrade_does_not_hide_an_old_disk_from_its_counter`, also with a `trust-disk --moved` on top.
