# R64. A new reader with a short timeout took the time from retired keys

**State:** fixed

**Found by.** A second reader, attacking the fix of [R41](R41-retired-keys-tell-the-time.md).

**How it showed.** By attacking the fix of [R41](R41-retired-keys-tell-the-time.md). Its test, with a timeout of 250 ms, was again told a time that was an hour ago. The client had already heard from an honest server that there were amendments.

**Cause.** A read that timed out was answered with whatever time was confirmed, even while the introduction went on. The gateway's map asks for the time with a timeout of 100 ms.

**Fix.** Such a read fails with `TimeUnknown` (`Session::on_time`). So do reads of the present and snapshots of it.

**Cost.** While a server is silent, a new client's reads of the time fail if they time out within its first half second. The map asks again.

**Tests.** `a_new_reader_whose_timeout_is_short_is_told_no_time_and_not_that_of_retired_keys`.

**Attacked.** By reading only, and nothing was found. Every kind of read of the time passes through the one check.
