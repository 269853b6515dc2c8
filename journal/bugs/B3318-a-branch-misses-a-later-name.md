# B3318. A branch never gets a TAK callsign or kind that changed after it parted

**State:** open

**Found by.** A tester of the fixes to bridges, tables and the gateway's budget.

**How it showed.** The branch got the marker's later place, but kept `Engine 7` and a vehicle through four events that said `Engine 9` and a fire. A DIS bridge with no memory misses such a change too (B3701).

**Cause.** The bridge compares with its parent's memory, which owes nothing once the parent has it. Only the place has a tick.

**Proposed fix.** Keep the tick at which each part was given, and owe it again if that is after the branch's first.

**Tests.** None yet.
