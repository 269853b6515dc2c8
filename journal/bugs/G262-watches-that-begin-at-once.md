# G262. Hundreds of watches that began at once ended a gateway under `ulimit -v`

**State:** fixed

**Found by.** A second reader, after [G233](G233-streams-and-standards.md) had left it open.

**How it showed.** With 4 GB, 500 watches of regions of 10,000 entities were all let in. Some seconds after their first updates, an allocation failed.

**Cause.** A watch was judged by the memory in use when it asked, and took its own only as it loaded.

**Fix.** Under such a limit a watch reserves 48 MiB for each region until that has loaded. One that finds no room waits for those before it, and is refused after the gateway's timeout.

**Tried.** Loading eight regions at a time served only 99 of the 500 within the timeout, where reserving serves 276 (one run each, at a load of over 100 on 32 cores). It also gave a turn back at a watch's first update, which may come long before its regions have loaded.

**The limit.** A region of far over 100,000 entities takes more than is reserved, and so can regions that grow afterwards. A cgroup's limit is not looked at.

**Test.** `test_watches_that_begin_at_once_are_not_let_in_on_memory_that_others_will_need`.
