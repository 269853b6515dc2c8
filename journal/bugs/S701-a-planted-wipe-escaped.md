# S701. The planted bug "voting straight after a wipe" escaped the simulator

**State:** fixed

**Found by.** A [whole run of the planted bugs](../planted.md).

**How it showed.** 3,840 seeds passed with it.

**Cause.** It no longer made a wiped server vote. It took out two guards, and the counter had since become a third: that outlives the disk, and calls an empty one old.

**Fix.** The planted bug takes out all three. 2 of the first 200 seeds then fail, with an honest server that signs twice in one slot.

**Tests.** `make planted BUG="straight after a wipe"`.
