# G990. Large tables on one gRPC channel jam each other

**State:** fixed, but for connections beyond [the memory for wide windows](G1042-waiting-tables-ran-the-gateway-out-of-memory.md). That part is **open**

**Found by.** A tester of the gateway's fixes.

**How it showed.** Of 30 calls of `Report` at once, each of 7.6 MB and all on one channel, 5 to 9 were refused as slow, with no effect. Format 9 answered all. It came with the bound on memory of G740.

**Cause.** A call and its connection each had a window of 1 MiB. Calls that waited for the intake stopped reading, and their bytes filled the connection's. The calls that held memory then got none, and were blamed.
A second cause needed no shared channel. Bodies that share a link all come slowly, so each had used up its 5 s by the time that the memory was full. The first that had to wait got all the others refused.

**Fix.** A connection's window is the sum of those of its 200 calls. A call's is 512 KiB, and down to 64 KiB if under 1.6 GB of memory are left when the connection is made.
A body's 5 s count only while a body of another connection is waiting. One that has sent nothing for 5 s still gives way at once.
With tables coming freely, `test_tables_that_wait_their_turn_take_little_memory` rose from 410 MB to 690, of the 700 that it allows. So a table whose prefix says that it is large no longer has 256 KiB before it needs a share, and the intake has 80 MiB and not 96. That gives 640.
Keeping a body in blocks, and not in one buffer that doubles, gained nothing.

Each of these is one run of tables of 7.6 MB, on a busy machine. The last column shared its cores with a build. It has the calls that were refused, the time, and the gateway's peak of memory.

| calls, channels, link | before | a window of 256 KiB, and any waiter counts | now |
| --- | --- | --- | --- |
| 30, 1, loopback | 6, 29 s, 150 MB | 0, 1.2 s, 176 MB | 0, 3.5 s, 175 MB |
| 300, 1, loopback | 288, 103 s, 187 MB | 0, 12 s, 303 MB | 0, 26 s, 300 MB |
| 400, 400, loopback | 0, 15 s, 710 MB | 0, 12 s, 396 MB | 0, 30 s, 392 MB |
| 30, 30, 10 MB/s | 15, 20 s | 0, 23 s | 0, 24 s |
| 20, 1, 2.5 MB/s | 0, 61 s | 4, 60 s | 0, 62 s |
| 1, 1, round trips of 0.1 s | 0, 1.0 s | 0, 3.1 s | 0, 1.9 s |
| 30, 1, round trips of 0.3 s | 15, 66 s | 2, 60 s | 0, 43 s |
| 30, 30, round trips of 0.3 s | 0, 14 s | 3, 60 s | 0, 45 s |

**Cost.** One call sends half as much in a round trip. A table that waits holds about 0.5 MiB, where it held 1.25 with a channel of its own and 0.25 on a shared one: 1,000 of 2 MB on five channels took the gateway to 630 MB.
If over ten large tables come at once on as many connections, with round trips of over 0.3 s, one can now be refused as slow where it was not.
A caller may wait 5 s for a body that has long been trickling. Callers whom a proxy puts on one connection count as one, so there a body that stalls keeps its memory for its whole 120 s.

The windows were not summed over connections, which was [G1042](G1042-waiting-tables-ran-the-gateway-out-of-memory.md).

**Tests.** `test_large_tables_on_one_channel_wait_their_turn`, `bodies_that_share_a_link_are_not_refused_for_the_time_that_they_took_to_fill_the_memory` and `a_slow_body_is_not_refused_for_the_sake_of_its_own_callers_others`. Each was seen to fail without the fix.
`idle_connections_leave_a_new_one_a_window_for_each_call` is expected to fail. It shows the cause of what is left. The jam itself is a race, so no test of it could be sure to fail.

**A wider case.** A tester of the clients had two Python threads each load 30 MB for a halted region, on one connection with the shared window. A third thread's command for a sound region waited 7.4 s, until the first batches timed out. Format 9 has it too.
