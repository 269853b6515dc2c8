# G3254. Every count panicked after memory had been short

**State:** fixed

**Found by.** The developer of G3252, with 1,500 watches under a cap of 2 GiB.

**How it showed.** A minute after the watches had ended, `/v1/counts` still gave no answer, and each call panicked in Rayon. A release build would have aborted.

**Cause.** The first count or slow snapshot started Rayon's threads. If there was no address space for their stacks by then, the pool failed for good.

**Fix.** The gateway starts them as it starts.

**Cost.** A stack for each core from the start.

**Test.** `test_a_gateway_that_cannot_start_a_thread_still_counts`.
