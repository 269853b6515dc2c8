# T7. The procedure for lost disks could not be followed in an interrupted world

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** Operators who took over a minute found that `/healthz` said only that the world was interrupted. Step 2 waits
for `rejoining`, and step 5 for an `ok` that never came.

**Cause.** An interruption hid every other trouble, and the procedure did not mention it.

**Fix.** `/healthz` lists the interruption, and then each replica's trouble. Step 5 says to resume the clock.

**Cost.** None.

**Tests.** `the_procedure_for_lost_disks_can_be_followed_after_the_world_is_interrupted`.

**Attacked.** By reading only. Nothing was found.
