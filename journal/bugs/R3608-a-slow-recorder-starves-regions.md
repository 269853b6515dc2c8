# R3608. A recorder that is short of CPU starves some regions

**State:** open

**Found by.** A tester of faults and recovery at full size, on real processes.

**How it showed.** With half of the CPU that it needed, a recorder's slowest region moved at 34% and 11% of real time, in two runs. The hold and `--until` both go by the slowest region.

**Cause.** By reading, each region's subscription runs at its own pace, and nothing prefers the one that is furthest behind. Regions that have passed `--until` are still read and written.

**Proposed fix.** Pause the regions that are far ahead of the slowest, and unsubscribe from each at `--until`.

**Tests.** None. It is a matter of speed on a starved process, which a test on a busy machine cannot judge.
