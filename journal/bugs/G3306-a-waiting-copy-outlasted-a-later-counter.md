# G3306. A given-up command overtook a later one through the same gateway

**State:** fixed

**Found by.** A tester who checked histories of writes that are given up.

**How it showed.** Of 90 confirmed commands with a last tick 2 s off, 12 were undone by older ones that lay in wait beyond a border.

**Cause.** Later commands may pass a waiting copy in a stalled region, since their dedup counter keeps it out. But a counter ends with its command's last tick.

**Fix.** A queue remembers how long the copies that it has passed may wait, and until then sends no copy whose counter would end sooner. A new queue for that entity learns it too.

**Cost.** Beside such a copy, a command whose last tick is under 100 ticks off waits, and may expire. Others go as before.

**Tests.** `an_abandoned_copy_that_waits_in_a_halted_region_undoes_no_command_with_a_near_last_tick`. Its first version passed without the fix, since the counters of the client's earlier commands covered for the short one.
