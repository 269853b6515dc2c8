# G21. Commands took half a minute to catch a fast entity

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** With an uplink of 110 ms, fifty commands for an entity that crossed every tick or three took 29 s.

**Cause.** Each command forgot what the one before it had learnt, and missed six times before it went to the earlier owners too.

**Fix.** After a chase, the next command goes at once to all the regions that the last one was sent to.

**Cost.** Such a command spends up to four times its budget.

**Tests.** `commands_catch_an_entity_that_crosses_every_tick_or_three_as_soon_as_any_other`.

**Attacked.** Its test fails without the fix. Reading found nothing more.
