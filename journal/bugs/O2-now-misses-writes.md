# O2. A read of "now" missed acknowledged writes, and a running world was called interrupted

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** After an outage that reached some servers before others, "now" was tick 21 and a write had been acknowledged at 222.
A gateway beside servers that were cut off refused commands as `interrupted` while the world ran.

**Cause.** The client took both from the clock, as any f+1 agencies told it. It needed no word from the region that it read.

**Fix.** After a read has begun, 2f+1 replicas of each region say how far their precommits have gone, and "now" is no earlier. Snapshots and searches fail without that, and the other reads name the region as stale.
A refusal takes the fresh word of 2f+1 servers of every group, and is otherwise `MayBeRunning`. [The argument](../client-time.md) is with the clock.

**Cost.** The protocol has a new question, `Reach`. Each read of "now" takes a round trip more, and needs a quorum of its regions, in a pause too. A view of the map also waits for the tick.
A client asks every server before it refuses a command, so `Session::send` returns that refusal as news, and no longer as its result. It says `unavailable` in place of `paused` while some group lacks a quorum.

**Tests.** `now_has_every_acknowledged_write_while_servers_return_from_an_outage`,
`slow_clocks_hide_nothing_that_was_certified`,
`a_liar_and_a_replica_that_is_behind_cannot_hide_what_one_honest_signer_knows`,
`a_replica_owns_to_a_tick_from_the_moment_that_its_precommit_leaves`,
`a_client_beside_servers_that_are_cut_off_does_not_call_the_world_interrupted`.

**Attacked.** A second reader found no way to hide an acknowledged write, by reading the ceiling against restarts, rejoins and changing rosters, and the witness held on seeds 16, 7705 and 10005. But a late pause left reads waiting for a block that never came: [O13](O13-half-finished-block.md).
