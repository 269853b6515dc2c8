# B3318. A branch never gets a TAK callsign or kind that changed after it parted

**State:** fixed in part

**Found by.** A tester of the fixes to bridges, tables and the gateway's budget.

**How it showed.** The branch got the marker's later place, but kept `Engine 7` and a vehicle through four events that said `Engine 9` and a fire. A DIS bridge with no memory misses such a change too (B3701).

**Cause.** The bridge compares with its parent's memory, which owes nothing once the parent has it. Only the place has a tick.

**Fix.** A record says in which world, and by which tick, the last change of its kind, name and type was given. A bridge of another world owes each that came after that world's first tick. Placing a marker again changes all three.

**Left.** A branch misses a change that an earlier branch of the same parent was given before this one's first tick. To owe all that another world was given would undo names that staff gave, in a branch of a branch.
A change that a bridge of format 11 gave is not dated.

**Cost.** Up to 111 bytes a record.

**Tests.** `a_branch_is_given_a_marker_and_its_name_only_if_it_parted_before_they_came`.
