# W3313. The witness cannot read 66 regions at speed 5, and blames the world

**State:** open, in the witness

**Found by.** Seed 151002, when it was run again with [its old bound](W2022-a-wide-history-takes-longer.md).

**How it showed.** From the change to speed 5, the seed reports promise 30 broken in one round or another. [No run of it has passed](../outside-runs.md#seed-151002-with-its-bound-of-20-s-again).

**Cause.** A world counts as healthy only once the witness's subscribers are within a second of the clock. They parse every tick of every region in one Python process. That used 1.4 cores, and lost 35 ticks a second, while `baton status` had every region on time and every server said `ok`.
It was measured only on a busy machine.

**Proposed fix.** Parse each region's stream in a process of its own. The bound, the speed and the seed must stay as they are.

**Tests.** None is expected to fail, since the seed takes ten minutes and six cores, and how far it falls behind depends on the machine.
