# R712. A killed world that was upgraded quickly ran off by itself

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** It was killed at tick 60, upgraded 20 s later, and ran on with no resume.

**Cause.** The founding keeps the running schedule, so the world was interrupted only if it had been down for `outage_s`.

**Fix.** `baton upgrade` waits out the rest of `outage_s` once the disks are done.

**Rejected.** Founding the world as interrupted. That changes the entry that a stored founding stands for, and so needs a new format.

**Cost.** Up to 61 s by default. If over two minutes are left, it does not wait, and says for how long the servers must stay stopped.

**Tests.** `a_world_that_is_upgraded_at_once_with_its_clock_running_comes_back_interrupted`.
For a world that gets only the warning, `a_world_that_bears_long_outages_comes_back_interrupted_too` is expected to fail.
