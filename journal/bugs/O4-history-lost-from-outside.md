# O4. Replacing each disk as soon as the last said `ok` lost the recent ticks

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** On real processes, a subscriber asked for ticks well within `keep_ticks` after all four disks had been
replaced, and timed out.

**Cause.** It is [S4](S4-history-lost-with-disks.md), found from outside: `/healthz` knew nothing of the backfill.

**Fix.** That of S4. `/healthz` says `fetching its history` until the server has it.

**Cost.** That of S4.

**Tests.** `replacing_every_disk_as_soon_as_the_last_is_ok_keeps_the_recent_ticks`.

**Attacked.** With [S4](S4-history-lost-with-disks.md). Its test passed on a busy machine.
