# K30. A liar and one fast clock can make the clock leap

**State:** open

**Found by.** Reading, and listed among [the older faults](../older-faults.md).

**Cause.** Among four seats a seconded block is a frontier, and needs only two signatures. Since [O70](O70-clocks-set-back-put-the-world-ahead.md) a server must also say that it missed a change, but the liar can say that.

**Fix.** Not tried.

**Test.** None.
