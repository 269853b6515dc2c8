# R1002. A recorder that caught up kept almost no checkpoints

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** With 60,000 entities and `--until`, six minutes had two checkpoints in place of twelve. Without the first part, no tick could be read.

**Cause.** Blocks come faster than checkpoints. Each one that was wanted took the place of its region's last in the queue, and nothing waited for the queue at `--until`.

**Fix.** One takes the place only of another of the same minute, and `--until` waits for them. If one times out then, those that still wait are left out.

**Cost.** Catching up downloads a checkpoint for each minute, as keeping up does.

**Tests.** `a_region_that_catches_up_faster_than_its_checkpoints_come_gets_one_of_each_minute`, which was seen to fail without the fix. The wait was tried only on real processes.
