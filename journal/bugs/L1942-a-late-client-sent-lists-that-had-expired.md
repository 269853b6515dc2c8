# L1942. A client that read five seconds late sent only lists that had expired

**State:** fixed

**Found by.** The first run of the full size in format 11, in which 110,004 commands had no answer.

**How it showed.** A client with a third of the CPU that it needed got a tenth of its commands through, and no more once it was given no new ones.

**Cause.** A list is dated at most 20 ticks after the newest block that the client has read, and lives for 100. The client also looked at every waiting command twice a second, so it read ever later.

**Fix.** A late client dates its lists by what f+1 replicas say that they have reached. A command that only waits for its answer costs nothing. [The journal](../late-clients.md) has the figures.

**Tests.** `the_commands_of_a_client_that_reads_ever_later_do_not_expire_on_their_way`.
