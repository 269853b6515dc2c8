# G715. Under `ulimit -v`, unread views aborted the gateway

**State:** fixed

**Found by.** A tester of the fixes for G711 and G712.

**How it showed.** Under 700 MiB, with 300,000 people, about 40 callers asked for a view and read nothing: "memory allocation of 20971520 bytes failed".

**Cause.** Answers that are read slowly could hold 640 MB, whatever the limit.

**Fix.** Under a limit, views and snapshots that are read slowly may hold about a fifth of the address space that is unused, since an unsent entity can grow from 40 to 190 bytes. That also covers a buffer of twice its length. In the same trial 47 of 60 callers were refused, and the gateway lived.

**Cost.** Under a limit, each long answer reads `/proc/self/status` once, and fewer slow readers are served.

**What is left.** Up to eight views are made at once, and are counted only when they are made. That was not tried under a limit.

**Tests.** `test_views_that_are_not_read_are_refused_before_they_fill_the_gateway`, under its limit.
