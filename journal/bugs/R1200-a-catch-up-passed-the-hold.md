# R1200. A catch-up passed the hold

**State:** fixed

**Found by.** Trials of [named recorders](../named-recorders.md), on real processes.

**How it showed.** A world was held at tick 2,386 for a dead recorder. After `baton clock catch-up` it played to 6,807, while `baton status` still said that it stood at 2,386.

**Cause.** A catch-up counts all the missed ticks as reached, and those may be played whatever the lease says.

**Fix.** The council refuses a catch-up while the world is held. Any other catch-up's ticks are leased, so the tick that status gives is true. The servers keep those ticks for a recorder that is down, even if they are more than its hold.

**Tests.** `a_catch_up_does_not_pass_a_hold_and_what_it_lets_be_played_is_leased`.
