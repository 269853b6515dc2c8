# K43. A council that had just moved did not enact a bill in 20 s

**State:** open, and not reproduced

**Found by.** The simulator, in seed 20003000000000010 of an earlier build.

**How it showed.** The council had exactly a quorum alive. Every region played on.

**Cause.** Not found. A council waits 30 s for a dead newcomer before the next bill ([M717](M717-a-bill-ends-the-councils-wait.md)), which would look the same. That is a guess.

**Tried.** The seed passes now, and none of the forty from 20003000000000000 fails in that way. A seed's course changes with the code, so that proves little.

**Test.** None, since nothing shows it.
