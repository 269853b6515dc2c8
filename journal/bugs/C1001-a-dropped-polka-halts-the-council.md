# C1001. A seat that dropped an overdue polka could halt the council

**State:** fixed, by withdrawing that part of the fix of [M713](M713-a-late-change-of-speed-leaps.md). No release had it

**Found by.** A tester of that fix.

**How it showed.** Links were slow for 3.4 s around a change of speed, and then one server of four died. The other three never decided another entry.

**Cause.** One seat alone locked on an entry. It then had a later entry's polka without locking, and kept only that one. When that grew overdue the seat dropped it too.
So it was locked and held no polka. It refused every fresh entry, and nobody could vouch for its own.

**Fix.** A polka that is held is never dropped for its age. To put the lock's own polka back after the drop would probably do too, and has not been tried.

**Cost.** A change whose polka came in time can again keep its old time, though nobody locked on it.

**Test.** `a_seat_that_is_locked_on_one_entry_and_has_the_polka_of_another_does_not_halt_the_council`, which was seen to fail without the fix.
The tester's case was run again on real processes. With the fix the three changed the clock 5 s after the links healed, in 3 runs of 3, as they did in the control. Without it they decided nothing for the 75 s that were waited.

**Since.** A later polka of another entry [ends a lock](../unlock.md) at once, so this state no longer arises.
