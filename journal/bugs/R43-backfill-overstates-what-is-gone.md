# R43. A server that was still backfilling called kept history gone

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 2000076000160 a client was told at tick 116 that a region keeps nothing from before tick 68. It keeps 104 ticks, and one replica had them all.

**Cause.** Three of the four disks were new. Asked for a tick that was older than `keep_ticks`, each rightly refused, but named the oldest tick that it had fetched so far.
A client believes that of a quorum. It ends all its readers of the region that are before that tick, and tells its caller to go on from there, which skips ticks that could have been had.

**Fix.** While its mates may yet fill a gap, a server names no later tick than the first that it owes (`store/gaps.rs`).

**Cost.** None.

**Tests.** `a_tick_is_said_to_be_gone_only_if_no_mate_owes_it`, and the seed. That test had expected the false answer: that all before block 35 is gone, one line after it expected "catching up" for blocks 29 to 34.
It now expects the first tick of block 29, as exactly.

**Attacked.** A second reader traced the same seed without knowing of this, and came to the same cause, fix and change to the test.
A third looked, by reading, for a client that now waits for ever ([S5](S5-waiting-for-lost-blocks.md)), and found none. No refusal has turned into "catching up", and the tick that is named is still later than the one asked for.
A client that goes on from it waits only until the gap is filled or given up, and that verdict is never taken back.
