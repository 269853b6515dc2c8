# G1120. Tables on a channel each ran the gateway out of memory

**State:** fixed

**Found by.** A tester of the fix of G1042, on real processes.

**How it showed.** A gateway had 1.5 GB of address space. 1,500 channels each made one call of `Report` of 1.6 MB, and it aborted, 3 times of 3. Format 9 answered them all, but aborted too when two servers were stopped.

**Cause.** A connection goes on sending until its window is full, and the gateway keeps those bytes while the body waits for its turn. G1042's fix summed only the wide windows. Each other connection has 1 MiB, and nothing bounded how many of them could wait.

**Fix.** The intake counts the connections that have a body waiting. When their windows would fill the memory that is left, the next is refused as `exhausted`, before any of its table is read into the world. So they come to take about half of it.
Further calls on a connection that already waits take no more, and are not refused for this.

**Cost.** In that case about 540 calls are answered and 960 refused, where format 9 answered all. A connection of HTTP/1 counts as much, though less of it is kept.

**Rerun.** The gateway lives, twice, and also with 1 GB and with 3,500 channels. The two scripts of G1042 give what they did: all 4,000 calls answered, and all 32.

**Test.** `no_more_connections_wait_than_the_memory_has_windows_for`, which was seen to fail without the fix.
