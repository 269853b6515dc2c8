# G3260. Under `ulimit -v`, a new thread could abort a gateway

**State:** fixed

**Found by.** The developer of [the one budget](../one-budget.md), when `test_a_gateway_outlives_a_loaded_region_that_outgrows_its_limit` failed twice on a busy machine.

**How it showed.** A gateway with no address space to spare ended with "failed to allocate an alternative stack".

**Cause.** Tokio starts a thread when blocking work finds none idle, and copes if its stack cannot be had. But Rust then maps a second, small stack inside the new thread, to report overflows on, and aborts if that fails.
So the gateway ended if its last addresses went between the two steps, or the first stack took them. On a busy machine a new thread waits long to run.
The budget's review is blocking work ten times a second, which probably made new threads likelier. Rayon's threads are running before the gateway listens.

**Fix.** Under a limit, a gateway or a bridge already starts itself anew with leaner allocators. It now does so with SIGSEGV and SIGBUS ignored, and Rust then maps no such stacks. Linux still ends a process that faults.

Three other ways were reasoned about, and not built. A look at the room before each thread leaves the race. Turning off the C library's cache of stacks only narrows it.
A fixed pool of threads would have short work wait behind long searches.

**Cost.** Under a limit, a stack overflow is a plain SIGSEGV, with no message. It takes one `unsafe` call. A gateway that began with no limit, and is given one as it runs, is not protected.

**Tests.** `test_a_gateway_outlives_a_thread_that_gets_a_stack_and_nothing_more` aborted the gateway in three runs of three.
With the limit lowered as in the older test, on crowded cores, 7 of 200 gateways ended so before the fix, and none of 200 after. The older test's other abort is [G3261](G3261-idle-threads-took-the-allocators-room.md).
