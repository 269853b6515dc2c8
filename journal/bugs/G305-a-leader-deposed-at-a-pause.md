# G305. An honest leader was deposed at a pause

**State:** open

**Found by.** The simulator, in seed 10503120789, one of 20,800.

**How it showed.** In a calm with one forger, a pause at tick 56 came into force. Some 90 ms later all four servers of one region gave up on height 56, though each had the block. Nothing was lost. That breaks promise 62.

**Cause.** Not traced. The guess is that the block, built just before, reached past the pause.

**Fix.** None has been tried.

**Cost.** A needless change of leader.

**Tests.** Expected to fail: `a_pause_costs_no_honest_leader_its_lead`.
