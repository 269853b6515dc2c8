# M1. Once servers had been replaced, an interrupted world could never be resumed

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** After four replacements and an outage, every change failed with "only 4 of 8 servers answer".

**Cause.** `Client::check_draft` wanted over half of all servers, and counted the retired ones.

**Fix.** It asks for a quorum of each present group instead (see O3), and waits only for servers that hold seats.

**Cost.** None.

**Tests.** `a_world_whose_servers_have_been_replaced_can_be_resumed_after_an_outage`.

**Attacked.** On real processes, a world with a replaced server was resumed with the leaver gone and one more server down.
