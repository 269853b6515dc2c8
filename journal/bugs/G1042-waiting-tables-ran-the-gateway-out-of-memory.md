# G1042. Tables that waited their turn ran the gateway out of memory

**State:** fixed

**Found by.** A tester of the fix of G990, on real processes.

**How it showed.** A gateway had 1.5 GB of address space. 20 channels connected, and then each made 200 calls of `Report` of 0.8 MB. The gateway aborted. It came with the fix of G990.

**Cause.** Each connection's windows got a sixteenth of the memory that was left when it was made. Idle connections use none, so each saw the same amount, and nothing summed what they had been given.

**Fix.** Connections get the wide windows, 100 MiB each, only while all of those fit in an eighth of the memory that is left. Any other keeps the 1 MiB that its calls shared before G990's fix.

**What failed.** A first fix gave later connections 64 KiB for each call. With a quarter of the memory it still aborted at 1 GB of address space, and with an eighth it did not. But a tester showed that 14 idle connections
then made a table of 7.6 MB take 12 s instead of 0.8 over a round trip of 100 ms, and that 32 such tables on their own channels all failed.

**Cost.** G990 remains for the later connections. Every open connection counts, even one of HTTP/1, since the windows are set before the protocol is known. With 4 GB left, four have wide windows.

**Rerun,** once each. All 4,000 calls of the first case are answered. Beside 14 idle connections, one table takes 0.8 s, and 32 on their own channels are all answered in 7.5 s.
But none of 48 on one channel is answered in 60 s. The first fix answered 7, and format 9 all in 37 s. No tester has tried this second fix.

**Test.** `the_windows_of_idle_connections_together_fit_in_the_memory_that_is_left`, whose first form was seen to fail without the bound on the sum.
