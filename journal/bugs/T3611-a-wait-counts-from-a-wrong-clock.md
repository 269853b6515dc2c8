# T3611. `--at +20s` counts from the machine's own clock

**State:** open

**Found by.** A tester of real hosts, on real processes.

**How it showed.** On a machine that was ten minutes fast, `baton clock pause --at +20s` planned the pause 620 s ahead, while it said that it used the servers' time. On a slow machine it was refused as rewriting the past.

**Cause.** `parse::time` adds the wait to the local clock while the arguments are parsed. By reading, `--at now` and `baton people --expires +12h` do the same.

**Proposed fix.** Keep a relative time as a duration, and add it to the confirmed time.

**Tests.** `test_a_wait_counts_from_the_servers_time` is expected to fail.
