# G63. A recorder that died at its first write could not be run again

**State:** fixed

**Found by.** Not recorded.

**How it showed.** A recorder was started with no room to write. From then on the same command said that the recording was "cut short after 0 entries", and recorded
nothing. A kill or a power cut at that moment does the same, and a service would fail so until the servers had dropped the first ticks.

**Cause.** The file got its name before it had its preamble, and a file of that name is resumed.

**Fix.** The file is named only once its preamble has been synced.

**Cost.** None. Such a death leaves an empty file whose name begins with `.unfinished-`.

**Tests.** `a_recorder_that_dies_at_its_first_write_can_be_run_again`.

**Attacked.** By reading only: the lock is held before the file has its name, so two recorders cannot both begin.
