# R1390. A recorder that was cut off from one region lost its place there, and status did not say so

**State:** fixed

**Found by.** Trials of [named recorders](../named-recorders.md#trials-of-the-hold), on real processes.

**How it showed.** One of two recorders was cut off from one group for three holds. The servers may drop those ticks after one, since the other has them. Status still said "The servers keep them for now", and never `RECORDING LOST`.
Even that warning needs the other recorder's receipt to be a 32nd of its hold old. When the other's hold was an hour, status said nothing and exited with 0. That broke promise 225.

**Cause.** The entry takes a region's header only if every recorder of it is behind, and `lost` went by the regions that the recorder does not call halted.

**Fix.** A recorder that calls a region halted is also compared with the others' receipts for it. That only warns, so no entry changes. A lying recorder can thus raise a false warning about a halted region, but cannot hold the world.

**Tests.** `a_recorder_that_calls_a_region_halted_is_warned_of_if_another_gets_its_ticks`.
The trial, run again with the fix, warned by tick 728 and said `RECORDING LOST` by 1,749.
