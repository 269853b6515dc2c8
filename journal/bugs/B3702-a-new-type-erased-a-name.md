# B3702. A change of a marker's type erased the name that staff had given it

**State:** fixed

**Found by.** A tester of the fixes.

**How it showed.** A phone changed a marker from unknown to friendly, and `Engine 7` became `U.12` again.

**Cause.** The fix of B3161 had one flag for the kind, name and type, and then sent every part that differed.

**Fix.** Each part has its own flag.

**Cost.** None.

**Tests.** `test_a_new_type_leaves_the_name_that_somebody_gave` failed without the fix.
