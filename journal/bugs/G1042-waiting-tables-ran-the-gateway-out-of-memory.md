# G1042. Tables that waited their turn ran the gateway out of memory

**State:** fixed

**Found by.** A tester of the fix of G990, on real processes.

**How it showed.** A gateway had 1.5 GB of address space. 20 channels connected, and then each made 200 calls of `Report` of 0.8 MB. The gateway aborted. It came with the fix of G990.

**Cause.** Each connection's windows got a sixteenth of the memory that was left when it was made. Idle connections use none, so each saw the same amount, and nothing summed what they had been given.

**Fix.** What the open connections have beyond the least window of 64 KiB is summed, and is at most an eighth of the memory that is left. With a quarter, the case had all 4,000 calls answered at a peak of 928 MB resident, but still aborted with 1 GB of address space. With an eighth, all are answered there too, at a peak of 705 MB (one run of each). Format 9 took 539 with 1.5 GB.

**Cost.** Every open connection counts, even one of HTTP/1, since the windows are set before the protocol is known. With 4 GB left, the calls of the seventh get 64 KiB in a round trip, which slows large tables over a long link. That was not measured.

**Test.** `the_windows_of_idle_connections_together_fit_in_the_memory_that_is_left`, which was seen to fail without the bound on the sum.
