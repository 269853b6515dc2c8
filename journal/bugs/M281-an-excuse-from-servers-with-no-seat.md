# M281. Servers with no seat switched off one of the simulator's checks

**State:** fixed

**Found by.** A second reader of the judge. The fault was the simulator's.

**Cause.** No client may be told that a running world stands, unless more than f servers lie or are at the end of their lease. The judge counted all servers.
One with no seat hears of no new lease, so from the end of its first it counted for good.

**Fix.** They must be more than f of one group. That is still lenient, as a client needs a quorum of every group.

**Tests.** `leases_that_have_ended_excuse_a_refusal_only_on_servers_with_a_seat`. [The sweeps](../simulator-council.md#sweeps) say what ran on the stricter judge.
