# L3. Two agencies kept a region four seconds behind for ever

**State:** fixed in part

**How it showed.** At f = 2 one agency led, and another gave it a short command in every tick. The leader answered each request for it after 1.4 s.
After 30 s it still led, 87 ticks behind.

**Cause.** The wait for missing commands was excused anew at every block.

**Fix.** Excused delays add up in a loan (`group/src/loan.rs`), which is repaid at a quarter of the time that passes. At 4 s the leader is blamed.
What is left: the same trick once in six seconds is repaid in time, and puts the region 29 ticks behind each time. An honest leader on a link of 2 MB/s can be made as late,
so a smaller loan needs a larger link to count as sound.

**Cost.** An honest leader whose link is slower than a sound one for several seconds is replaced. The first form of the loan caused [L14](L14-loan-deposed-honest.md).

**Tests.** `a_leader_cannot_hold_up_every_block_with_an_accomplices_commands`.

Expected to fail: `a_leader_cannot_hold_up_a_block_every_few_seconds_with_an_accomplices_commands`.
