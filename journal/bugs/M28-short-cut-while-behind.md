# M28. A power cut of seconds interrupted a world that was behind the clock

**State:** fixed

**Found by.** A second reader, attacking the fix of [M10](M10-rolling-restart.md).

**How it showed.** A world was more than `outage_s` behind, and committing. All its servers were off for five seconds, and it then waited for the agencies.

**Cause.** Only memory held when the world had last moved. After a rolling restart the contacts remember it (M10), but here nobody did.

**Fix.** While the world is over a second behind, a server logs that time with a lock, once a second. A new schedule voids it until the next lock.
It is the time of the movement and not of the start, so a restart still counts for nothing (R5).

**Cost.** A new kind of entry in the log, which needs no flush of its own.

**Tests.** `only_a_long_power_cut_interrupts_a_world_that_is_behind`.

**Attacked.** By reading only. A restart logs no newer time than it read, a new segment repeats the entry, and a torn entry leaves one that is a second older.
