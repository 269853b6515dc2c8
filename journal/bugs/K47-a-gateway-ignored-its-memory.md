# K47. A gateway heeded no limit on memory but `ulimit -v`

**State:** fixed

**Found by.** The author of the fix of G262.

**How it showed.** By reading: any viewer could have it load more regions than its machine or control group had room for, and the kernel would end it.

**Cause.** It looked only at its address space.

**Fix.** `gateway/src/memory.rs` also reads what the machine has available, and what each of its control groups leaves. Loads, watches, requests in hand and [regions that grow](G718-loaded-region-outgrows-the-limit.md) go by the least.

**Cost.** With under 128 MiB left it loads nothing. Control groups of version 1 are not read.

**Tests.** `the_tightest_of_the_machine_and_the_control_groups_counts`, on made-up files. It was not run in a real control group.
