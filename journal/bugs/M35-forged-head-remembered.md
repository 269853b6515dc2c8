# M35. A replica that was shown a forged head never voted again

**State:** fixed

**Found by.** Not recorded.

**How it showed.** A replica that did not yet know that a roster was closed, as with a new disk, was shown a head of it at a great height. It never voted again until it was restarted.

**Cause.** It kept the highest commit that it had verified, and votes only above that.

**Fix.** With each new amendment or closing it checks that commit again. If it is refused now, the replica drops it and any download for it, and asks its mates anew.
One that has installed a forged checkpoint by then needs a new disk: see [M36](M36-reader-without-amendments.md).

**Cost.** None.

**Tests.** `a_replica_that_was_shown_a_forged_head_votes_again_once_its_roster_is_closed`.

**Attacked.** By reading only: a checkpoint is never installed at the height that blocks have reached, so a forged past always leaves the gap for which it is forgotten.
