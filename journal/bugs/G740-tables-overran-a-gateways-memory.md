# G740. Tables of reports took gigabytes of a gateway's memory

**State:** fixed

**Found by.** A tester of size and time, and a tester of the clients.

**How it showed.** 400 calls of gRPC's `Report` took it to 3 GiB. Ten calls of 0.6 MB, with one long value for all rows, took it to 2.3 GiB.

**Cause.** gRPC read a table before it had a share of memory. A row was reckoned at 128 bytes, without its copy of a lone value. A caller that hung up gave the memory back, though its rows stayed.

**Fix.** gRPC's tables come through the same intake as HTTP's. A row counts for 640 bytes and its copies, until it ends. A table leaves the intake once it has that memory.

**Cost.** About 600,000 rows are in hand at once. Further callers wait.

**Tests.** `test_tables_that_wait_their_turn_take_little_memory`.
