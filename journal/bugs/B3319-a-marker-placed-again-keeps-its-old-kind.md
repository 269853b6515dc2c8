# B3319. A marker that is deleted and placed again in a pause keeps its old name and kind after a restart

**State:** open

**Found by.** A tester of the fixes to bridges, tables and the gateway's budget.

**How it showed.** A fire stayed the vehicle `Engine 7` through four more events.

**Cause.** The bridge relies on a removal that it owes, which is not saved. The next one adopts the old entity.

**Proposed fix.** Owe every part while a removal is owed, or save the removal.

**Tests.** None yet. One that killed the bridge and resumed the world at once did not show it. The tester stopped it, and let the next one run for 3 s of the pause.
