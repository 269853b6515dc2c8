# G3821. A marker that enters a region which never loaded is dated now

**State:** fixed

**Found by.** A tester of the fixes.

**How it showed.** A truck was crossing into a dead region that the gateway had not loaded, as after a restart. Its remarks said `STALE`, but TAK never greyed it out.

**Cause.** The fix of G3214 dated it by the stale region's last tick, and by the present if there was none.

**Fix.** It is then dated by its release, the last tick at which its owner is known.

**Cost.** None was measured. A feed makes one more pass over the open releases.

**Tests.** `test_a_marker_that_enters_a_region_which_never_loaded_is_greyed_out`.
