# G1120. Tables on a channel each ran the gateway out of memory

**State:** fixed

**Found by.** A tester of the fix of G1042, on real processes.

**How it showed.** A gateway had 1.5 GB of address space. 1,500 channels each made one call of `Report` of 1.6 MB, and it aborted, 3 times of 3. Format 9 answered them all, but aborted too when two servers were stopped.

**Cause.** A connection goes on sending until its window is full, and the gateway keeps those bytes while the body waits for its turn. G1042's fix summed only the wide windows. Each other connection has 1 MiB, and nothing bounded how many of them could wait.

**Fix.** The intake counts the connections that have a body waiting. When their windows would fill half of the memory that is left, the next is refused as `exhausted`, before any of its table is read into the world.
Further calls on a connection that already waits take no more, and are not refused for this.

**Cost.** In that case about 480 calls are answered and 1,020 refused, where format 9 answered all. A connection of HTTP/1 counts as much, though less of it is kept.

**Rerun.** The gateway lives, twice, and also with 1 GB and with 3,500 channels. The two scripts of G1042 give what they did: all 4,000 calls answered, and all 32.

**Test.** `no_more_connections_wait_than_the_memory_has_windows_for`, which was seen to fail without the fix.

**Attacked.** The first fix let the windows fill all that was left. On links of 100 to 150 kB/s every connection began to wait while the windows were still empty, and the gateway aborted in 4 runs of 6. With half, it lived in 4 of 4.
With the first fix, 600 channels already got 52 refusals where none had come before.
